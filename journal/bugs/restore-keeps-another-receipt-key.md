# A restore kept another receipt key in silence

**Found by.** An independent tester of the operator's commands.

**How it showed.** A single coordinator lost its disk, and its service manager started it once. It made a new `receipts.key`, and refused the empty stores. `restore --from` kept that key and exited with 0, and the market's `tally` refused all later receipts.

**Cause.** The restore never replaces a key, and did not compare the two. It also copied the backup's key first, so a restore that was refused left it behind.

**Fix.** It refuses to begin if the folder has another key than the backup, and takes the key back if it stops at a loss. Copying the key last was tried first, and the tester broke it: a coordinator that started meanwhile, or after a kill, made its own.

**Test.** `api/backup.rs`: `a_restore_that_has_stopped_is_finished_only_from_its_backup`.
