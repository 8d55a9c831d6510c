# Readers waited for blobs that a restore had given up

**Found by.** Following two leads from independent tests of `restore --accept-loss`.

**How it showed.** Each read of a batch that was given up looked for its two copies 16 times, over two seconds. Evidence that was given up was refused as `unavailable`, so `evidence fetch` repeated its call for a minute and wrote no file. A judge hears a cell's verdicts in turn, so that also held up the later ones.

**Cause.** A reader takes an absence for a suspicion, and checks it for two seconds. The leader read the notes of what was given up only after that, and for evidence never.

**Fix.** The blob store's reader looks for a note at its first miss, and then believes the loss at once. That covers batches, proofs, receipts, keys and witnesses alike. A blob that is there is still served, and the bucket's listing must still agree that it is absent. Evidence that was given up is refused as `conflict`.

**Cost.** One listing when a read that expects a blob first misses it.

**Tests.** In `api/backup/lost_bucket.rs`: `a_batch_that_a_restore_gave_up_is_not_looked_for_again_and_again` and `nobody_is_told_to_wait_for_evidence_that_a_restore_gave_up`.
