# A refused restore's archive was published over the right backup's jobs

**Found by.** An independent test of the operator's tools.

**How it showed.** Both stores were lost. A restore from a backup of an abandoned history exited with 1. The operator then restored the right backup, and a batch that it had acknowledged was published with the other history's statement.

**Cause.** A restore copies blobs before it knows whether it will go on. The next took the archive that it had left for the bucket's own, and caught up with it.

**Options.**

| option | why not, or why |
|---|---|
| Copy the archive only after the verdict | The verdict depends on what the bucket then has. A restore that is killed would still leave it. |
| Compare the archived statement with the live job's | A tenant may have cancelled and replaced that job. |
| Delete what the other restore copied | A late delete could take a record of the right backup, and the archive may be the bucket's own in part. |
| **Refuse a backup of another history** | Chosen. A bucket with another history's final records was refused already. |

**Fix.** Unless the bucket is in step with the records, a restore first adds its backup's past to its claim, in the folder `restoring`. A later restore exits with 2 if neither backup came from the other. Trying an earlier or a later backup of one history works as before. A restore that finishes deletes the folder, as it always did.

At first only the two backups were compared. A second independent test restored the right *metadata store* beside that archive, with the common ancestor or with no backup, and got the wrong statement again. The store is now compared too. That is only done while the bucket has no mark: a third test showed that a restore which was killed before deleting the claims could otherwise not be run again.

**Cost.** One listing and one small write. After such a mistake the operator must empty the bucket. An earlier version's unfinished restore names no history, and still goes unnoticed.

**Tests.** `what_a_refused_restore_copied_never_passes_for_another_historys_archive` and `a_restore_that_left_a_refused_ones_claim_can_be_run_again`, in `api/backup/lost_bucket.rs`.

## Still open

**A bucket that has marks.** An old copy of the bucket is restored by itself, or a coordinator starts on it, after a later backup was refused there. That backup's archive goes unnoticed. The leader then logs that it cannot archive, until those records are moved out by hand.

We tried catching up with the archive whenever a claim is there. An independent test then let a coordinator lead on the old stores first, and a later restore published the archive's statement over the marks' own. That is worse, so we undid it. Not tried: keeping coordinators from leading while a claim is there.

`a_refused_restores_archive_is_noticed_in_a_bucket_that_is_in_step` is expected to fail.

**A damaged metadata store.** If both copies of its `terms` are damaged, it can pass for another history than a refused restore's, and the restore exits with 2. An empty bucket should get round that. It has no test.
