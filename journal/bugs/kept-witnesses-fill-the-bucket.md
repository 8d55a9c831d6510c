# Kept witnesses filled the bucket for good

**Found by.** An independent test of the new spans. dd873cc has it too.

**How it showed.** The bucket was smaller than the tenant's quota, and `span` was down for a while. After it came back, no span and no batch could be stored.

**Cause.** Only a span freed kept witnesses, and it copies them first.

**What failed.** At first a copy that found no room only halved its span, down to one batch, which needs no copy. That frees nothing while `span` is down.
And Garage's quota lags, so a copy could overfill the bucket. That span then had no room for its journal, and the bucket took no mark.

**Fix.** A kept witness is only a saving, so it makes way. Each call that a full store fails tells the ledger, and so does a reserve that cannot be made.
After 10 s of that, the tenant that keeps the most loses its older half, and so on every 10 s. Meanwhile no span waits for more batches.
The collector deletes such a witness even if the latest mark still names it, since a full bucket may take no later one. The halving stays, for batches that have no proofs yet.
At first two single refusals within an hour were enough, and so was an outage that had cost the reserve. An independent test found both.
Now a stored witness ends the shortage, unless refusals keep coming. And a store that does not itself say that it is full gets five minutes.

**Cost.** Each of those batches is a span by itself, at the gas of a single proof. That is so whoever has filled the store.

**Tests.** `spans/full_bucket.rs`, `kept_witnesses_make_way_only_if_the_store_stays_full` and `a_span_whose_copy_finds_no_room_is_halved`.
