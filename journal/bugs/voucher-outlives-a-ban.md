# A voucher outlived its worker's ban

**Found by** an independent reading of the manual.

**How it showed.** A convict, or a worker with a revoked ticket, could fetch the inputs of its last orders for ten minutes. It learned nothing that it had not been assigned.

**Cause.** A coordinator checked only a voucher's signature, expiry and uses.

**Fix.** It also checks the bans and revocations that cells have posted. A service of one cell now posts its bans too.
The bucket checks a presigned URL, so none can be withdrawn. Those now last two minutes in place of ten.

**Cost.** From its first ban on, a lone cell's standbys read its notices five times a second. A download that begins after two minutes goes through the leader, and so do all if the bucket's clock is that far ahead.

**Test.** `no_voucher_outlives_a_ban_or_a_revocation` in `cli/tests/api/revoking.rs`.
