# A revoked token lived on, since the coordinator could not read the new file

**How it showed.** The coordinator's user read the tenants file through an ACL. `token revoke` said `revoked`, the coordinator logged `Permission denied`, and the token went on working.

**Found by.** An independent tester of the operator's commands.

**Cause.** The new file got the old one's owner and mode, and not its ACL. A second hard link would have kept the old tokens too.

**Fix.** The ACL is copied, and a file with another hard link was refused. It now [keeps its inode](mounted-tenants-file.md).

**Test.** `a_changed_tenants_file_reaches_all_who_read_the_old_one` in `crates/service/cli/tests/operator/files.rs`.
