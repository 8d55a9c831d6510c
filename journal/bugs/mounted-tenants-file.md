# A revocation did not reach a container that had the tenants file mounted by itself

**Found by.** An independent tester of the operator's commands, by reading.

**How it showed.** `token revoke` said `revoked`, and the token went on working. The coordinator read the file through a mount of that file alone.

**Cause.** The command put a new file in the old one's place. A mount, like a hard link, holds on to the old inode. A hard link [was refused](token-file-loses-its-readers.md), but a mount cannot be seen from outside, and the help text only warned of it.

**Fix.** The file keeps its inode. A whole copy with the new tokens takes its name, the inode is rewritten under the name `FILE.rewritten`, and is then renamed back. So the name always has a sound file, and the next `token` command finishes what a killed one began.
An independent review found that this could undo a revocation made meanwhile through another hard link. So an inode that is sound, and was changed after the copy, is put back as it is.
A coordinator takes a changed file only if two reads agree.

**Test.** `a_changed_tenants_file_reaches_all_who_read_the_old_one`, in `crates/service/cli/tests/operator/files.rs`. It used to expect the refusal of a hard link.

**Cost.** The file must be on a file system that has hard links. An editor that replaces the file still cuts such a mount off, and nothing inside the container can reach the new file then.
