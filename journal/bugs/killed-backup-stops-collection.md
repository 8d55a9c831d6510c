# A backup that was killed could stop collection for good

**How it showed.** An independent review found it by reading. The request that a killed `backup` leaves held up collection for half an hour, again in each term. On a full bucket the leader could not answer it, and every sweep ended there.

**Found by.** An independent review of the fixes to 5b42e6e, by reading.

**Cause.** The clock of the hold was the term's own, and began only after the answer was written.

**Fix.** The request's name has its time, and one that is an hour old is deleted. A request that cannot be answered holds nothing.
[A later fix](backup-loses-its-hold.md) replaced that time by one that the first leader notes, since a backup's clock may be wrong. The test plants that note.

**Tests.** `api/full_stores.rs`: `a_backup_that_was_killed_does_not_stop_collection`.
