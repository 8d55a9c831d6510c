# A revoked token stayed in the file

**How it showed.** `token revoke` and `token add` ran at once, and each reported success. One of the two changes was lost.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each read the file and replaced it, with no lock. The folder was not synced either, so a power cut could bring a token back.

**Fix.** The commands lock the file, and sync the folder.

**Test.** `token_commands_that_race_all_take_effect` in `crates/service/cli/tests/operator/files.rs`.
