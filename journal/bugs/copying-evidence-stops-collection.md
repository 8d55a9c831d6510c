# Copying old evidence stopped collection and backups

**How it showed.** After the upgrade of a bucket with 700 verdicts, nothing was collected and `backup` failed for about 100 s.

**Found by.** An independent tester of the fixes.

**Cause.** The leader gave each old bundle its second copy inside a round of the collector, which also answers backups.

**Fix.** That runs beside the rounds, with the other work of the takeover.

**Test.** `collection_goes_on_while_the_evidence_of_an_earlier_version_is_copied` in `api/bad_bucket.rs`.
