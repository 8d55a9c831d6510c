# A restore revives a cancelled job if both copies of its record are old

**Found by.** An independent review of the fixes to restore.

**How it shows.** The bucket is lost. A job was cancelled and replaced after the backup, and both copies of its record are put back to the value that the backup has. `restore --from` asks for `--accept-loss`, and names only "any record that is gone or old". The cancelled statement is then live again.

**Cause.** No store has the later value, and all three that are left agree. The head's sum shows that some record is wrong, but not which. It looks the same if that job is sound and another record is gone.

**Still open.** No fix was tried. There are two ways:

- Give up every job that is not final whenever the sum fails. That changes no format, but one damaged record then costs all live jobs. `of_jobs_that_only_old_marks_have_a_final_one_is_kept_and_a_replaced_one_is_not` in `api/restoring.rs` requires that a sound one is kept.
- Let the head tell which record is wrong, as with a sum for each group of jobs. That is a change of format.

**Test.** `a_cancelled_job_stays_away_though_both_copies_and_the_backup_have_it` in `store/tests/sealed/` is expected to fail.
