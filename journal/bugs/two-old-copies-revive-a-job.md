# A restore revived a cancelled job if both copies of its record were old

**Found by.** An independent review of the fixes to restore.

**How it shows.** The bucket is lost. A job was cancelled and replaced after the backup, and both copies of its record are put back to the value that the backup has. `restore --from` asks for `--accept-loss`, and names only "any record that is gone or old". The cancelled statement is then live again.

**Cause.** No store has the later value, and all three that are left agree. The head's sum shows that some record is wrong, but not which. It looks the same if that job is sound and another record is gone.

**Options.**

- Give up every job that is not final whenever the sum fails. One damaged record then costs every live job its witness.
- Let the head tell which record is wrong, with a sum for each group of jobs. That changes the format, and does not help when the head is lost or old.
- Doubt jobs only if no unreadable record explains the failed sum. One unreadable record would then hide an old job.
- Keep each job, and let its tenant decide. This was chosen, since it needs no knowledge that the stores lack.

**Fix.** Where the sum does not vouch for the records, every job that is not final is *in doubt*. `restore` names it, and brings it back as failed, with its witness. `retry` runs it, and so does sending the same witness. Sending another statement replaces it.
The run that it had is ended, and gets its receipt.

Of several values of one job, the restore takes the one with the most runs, since a replacement goes on counting them. So a replacement in any copy, mark or backup wins over the job that it replaced.
The failure's code is `witness_lost`. A new code would have broken existing clients, and tenants already answer this one by sending the batch again.

**Cost.** After such a restore, tenants must retry sound jobs too. `of_jobs_that_only_old_marks_have_a_final_one_is_kept_and_a_replaced_one_is_not` required that such a job ran by itself, though nothing tells it from a revived one. It now requires that the job is named, and is proved after `retry`.

**Not changed.** Sound records of an earlier time, such as a backup's after both stores are lost, go on as they were. A cancellation since then is lost with everything else since then.

**Tests.** `a_cancelled_job_stays_away_though_both_copies_and_the_backup_have_it` in `store/tests/sealed/`, and `api/restore_doubts.rs`.
