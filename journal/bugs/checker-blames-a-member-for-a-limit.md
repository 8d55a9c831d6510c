# The check of the promises blamed a store's member for a documented limit

**How it showed.** Seed 802132 reported P58: a call got `unavailable` while only one member of etcd was cut off. Four rivals were uploading for that batch, and [a batch keeps three uploads](../../docs/api.md) that have no slice yet.

**Found by.** An independent run of the check.

**Cause.** The checker put every `unavailable` in that time down to the member.

**Fix.** It passes over that one refusal, and only if the record shows that three other statements or witnesses had been sent for the batch.

**Test.** That run's record now holds P58, and breaks it again with one rival's calls taken out. `scripts/check-promises doctor FOLDER P58` still catches its forged refusal.
