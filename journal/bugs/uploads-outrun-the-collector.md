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

## The bound stopped an honest tenant

**Found by** an independent test of clients' records, which made the bucket refuse every delete. A tenant sent one batch at a time, each after the last one's proof. At twice its quota it was refused its first unpublished batch, which is promised beyond all limits.

**Cause.** The count did not tell a proved witness from an abandoned one. We first thought that no fix kept both promises, since a tenant that abandons uploads also sends only first batches. But it gets no proofs.

**Fix.** A witness that workers have proved, alone or in a span, no longer counts against the first unpublished batch. The fleet sets the pace of those, and receipts bill them. A batch that takes another's proof gains nothing.

**Tests.** `one_whose_batches_are_proved_goes_on_…` in the API tests, and `undeleted_witnesses_that_were_spanned_…` in the coordinator's.

**Cost.** While the bucket deletes nothing, proved witnesses gather in it with no bound, one batch of each tenant at a time.
We accept that. Journals gather then in any case, the collector deletes a witness faster than workers prove one, and the alternative stops honest tenants whose bucket has room.

## Still open

A tenant is still refused its first batch while twice its quota of uploads that were never proved waits to be deleted. The refusal is `queue_full`, and ends when deletes work again.
No fix is possible. Each such upload can be of the first batch, so to store them all is the bug at the top of this page.
`the_first_unpublished_batch_is_stored_however_many_abandoned_uploads_are_undeleted` is expected to fail.

A new leader also starts the count again, so a tenant may store as much once more in each term, for as long as deletes fail.
Nothing that is stored says whose an abandoned upload was: its folder has a random name, and its record is deleted. A new leader can therefore only refuse every tenant for those folders, or none. A fix needs a new record.
`a_new_leader_counts_the_undeleted_uploads_of_earlier_terms` is expected to fail.
