# A coordinator founded a deployment on a restore that had failed

**Found by.** An independent review of the operator's commands.

**How it showed.** `restore --from` failed on a full disk before it had stored a blob. The service manager started the coordinator, which founded a new deployment and published batch 0 again. The restore could then not be repeated.

**Cause.** Only the first blob that was copied showed that a restore had begun.

**Fix.** Once it has accepted the backup, a restore into a bucket with no mark first writes the empty blob `restoring/begun`. That takes no room, and the reserve does not refuse it. It is deleted at the end.

**Test.** `api/backup.rs`: `nobody_founds_a_deployment_on_a_restore_that_has_stopped_before_its_first_blob`.
