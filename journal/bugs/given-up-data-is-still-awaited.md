# What a restore had given up failed each backup, and held followers for good

**Found by.** An independent test of backup and restore.

**How it showed.** After the recovery from a lost bucket, each backup exited with 1 for shards that `restore` had never listed. Calls that reached a batch which was given up got `unavailable`, so clients repeated them without end.

**Cause.** Shards are found through their cut key, so a restore that lacked it could not name them. The next leader mended the cut key from its cache. And the leader did not look at the notes of what was given up.

**Fix.** The keys of a cut key that was given up count as given up, and `restore` says that such circuits must be registered again.
A batch that was given up is refused as `conflict`, with the number to go on from. The feed does not skip it by itself, since a follower would then miss a proof unawares.

**Cost.** One listing for each failed read of an archived batch.

**Tests.** `what_a_restore_gave_up_fails_no_backup_and_keeps_no_caller_waiting`, in `api/backup/lost_bucket.rs`.

## After a restore by dd873cc

We ran that restore and then upgraded. Our backup exits with 0, unless dd873cc has taken one in between. That one exits with 1, and deletes the note, since the cut key is sound again.
The stores then hold an active circuit without its shards, and nothing says that anybody accepted that. A new loss of those shards looks the same, and must fail the backup. So it does, and says to register the circuit again. After that, or `restore --accept-loss --from`, backups exit with 0.

**Test.** `shards_that_no_note_gives_up_fail_each_backup_until_a_restore_accepts_that`.
