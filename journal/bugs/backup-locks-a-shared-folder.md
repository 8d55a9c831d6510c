# A refused backup locked others out of its folder

**How it showed.** `backup --out` refused a shared folder as not new, and had by then set it to mode 0700.

**Found by.** An independent tester of the operator's commands.

**Cause.** Opening any folder of blobs made it private.

**Fix.** Only a coordinator's own folder, or an empty one, is made private.

That left a backup readable by all in a disk's mount point, which has `lost+found`, as an independent review of the operator's commands found. `backup` now makes each of its files private, whatever the folder's mode.

**Test.** `up_starts_again_after_a_token_was_added_and_a_backup_refused` in `crates/service/cli/tests/operator/files.rs`.
