# `restore` did not list the witnesses that it lost

**Found by.** An independent test of backup and restore.

**How it showed.** It exited with 0 on the earlier of two backups. The retry of a cancelled batch then failed, and kept witnesses were gone. The later backup had them.

**Cause.** A blob was either needed by a live job, or dispensable. The second class mixed what can be made again with what cannot.

**Fix.** A third class has the witnesses of failed jobs, those kept for spans, and those that an audit awaits. `restore` counts them as losses. `backup` lists one that is lost, as before, and fails if one only gives errors.

**Cost.** More restores need `--accept-loss`.

**Tests.** `a_restore_lists_the_witness_of_a_failed_job_…`, in `api/backup/lost_bucket.rs`.
