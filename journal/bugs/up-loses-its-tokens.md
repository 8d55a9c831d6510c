# `up` never started again after `token add`

**How it showed.** A token was added to the file that `up`'s coordinator follows. The next `up` was refused by its own coordinator, and the operator's token was gone.

**Found by.** An independent tester of the operator's commands.

**Cause.** `token` leaves only hashes in the file, and `up` read its own tokens from there.

**Fix.** It keeps a copy of them, in `own-tokens.toml`, and reads that when the file has any hash.
At first any token in the clear made it overwrite the copy with hashes. An independent tester of the fix found that, by listing one by hand.

**Test.** `up_starts_again_after_a_token_was_added_and_a_backup_refused` in `crates/service/cli/tests/operator/files.rs`.
