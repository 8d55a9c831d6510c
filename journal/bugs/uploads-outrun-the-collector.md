# A tenant could abandon uploads faster than they were collected

**Found by.** An independent review.

**How it showed.** A tenant stored a witness, cancelled and skipped its batch, and began again. Its quota was never full, and the bucket filled for everybody.

**Cause.** An upload left the quota when it ended, and not when it was deleted. The collector also took all folders in one line, so one tenant's backlog held back the others'.

**Fix.** The ledger counts each pack before it is stored or granted, and lets go when the collector no longer finds its folder. A URL counts until it expires, unless its upload is completed.
A tenant with twice its quota in that count stores no more for now. These are real bytes, far fewer than the largest that the quota counts.
An independent tester showed that a killed backup, which pauses the collector for half an hour, then stopped an honest tenant. So what a backup keeps is not counted, and [has a bound of its own](backup-pauses-all-collection.md).
An upload that has ended stores nothing further. A tenant's deletions that take over five seconds go on beside the others'.

**Test.** `a_tenant_cannot_abandon_uploads_faster_than_they_are_collected`, in the API tests.

**Cost.** One more call to the core for each pack. The count is not recorded, so each change of leader lets a tenant store that much again before the collector has caught up.

## Still open

An independent test of clients' records made the bucket refuse every delete. At twice its quota a tenant was then refused its first unpublished batch, which is promised beyond all limits.
No fix keeps both promises. A tenant that sends one batch at a time sends only first batches, so letting those pass would undo this bound. The refusal is `queue_full`, and ends when deletes work again.
`the_first_unpublished_batch_is_stored_though_the_bucket_deletes_nothing` is expected to fail.
