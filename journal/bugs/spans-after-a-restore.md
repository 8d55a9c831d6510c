# After a restore, spans covered batches twice, or stopped

**Found by.** An independent test of recovery.

**How it showed.** A restore that caught up with the archive left the spans' record as the backup had it, so the feed covered batches 0 to 7, and 2 to 7 again. After a lost bucket, `span` asked for a batch that had been given up, for ever.

**Cause.** Nothing compared the record with the archive.

**Fix.** The ledger says what it cannot know from its own records, and the leader reads that. It finds each unknown span's batches by their statements. It passes over a batch only if the operator has given it up. So `restore` knows nothing of spans, and a store that an earlier version restored is mended too.

**Also tried, or left.** The first fix passed the original case in only one run of two. It missed a given-up batch that was still listed as kept, and was alone in its span. If a span survives and its batches do not, spans wait until the tenant has sent those numbers again.

**Cost.** The first call after such a restore reads each of those spans' proofs.

**Tests.** `spans_that_only_the_archive_knows_of_are_not_made_again`, `spans_wait_for_a_lost_batch_until_the_operator_gives_it_up` and the test after it.
