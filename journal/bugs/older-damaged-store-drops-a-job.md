# A restore dropped a backup's live job for an older, damaged store

**Found by.** An independent review of the fixes to restore.

**How it showed.** The bucket was lost. The metadata store was a snapshot from before the backup and from its term, with one unreadable record. `restore --from --accept-loss` went on from the snapshot. It dropped a live job that only the backup had, and did not name it. ce36935 had kept that job.

**Cause.** Since [an earlier fix](backup-does-not-mend-a-record.md), a damaged store whose head is no later than the backup's may be a later store with an old head. A job that such a store lacks may have been replaced and archived since, so it is not taken from the backup.

**Fix.** If the head is older than the backup's, and its sum holds once the backup has filled the gaps, then the store is the older. The restore goes on from the backup, and loses nothing. Otherwise each job that only the backup has is named, unless it is final and therefore kept.

**Tests.** `store/tests/sealed/`: `a_backup_is_not_given_up_for_a_damaged_store_that_it_shows_to_be_older` and the next.

## When nothing shows which is the later

That fix did not help if the head was lost, or if the damaged record had changed between the snapshot and the backup. The job was then named and given up.
Within one term only the head dates the records, and keeping the job live could [revive a replaced one](restore-revives-a-replaced-job.md).

Such a job is now [in doubt](two-old-copies-revive-a-job.md): it comes back as failed, with the backup's witness, and `retry` runs it.

**Tests.** `a_live_job_of_the_backup_outlasts_any_damage_to_an_older_store`, and `a_live_job_that_only_the_backup_has_is_retried_on_its_own_witness` in `api/restore_doubts.rs`.
