# A renewed certificate could be unreadable to the coordinator

**How it showed.** `certify`, run by root with a umask of 077, replaced `coordinator.pem` by a file that only root could read.

**Found by.** An independent review of the operator's commands.

**Cause.** The new file had the caller's owner and umask.

**Fix.** A certificate is public, so it always gets mode 0644.

**Test.** `a_renewed_certificate_can_be_read_by_a_coordinator_of_another_user` in `crates/service/cli/tests/operator/files.rs`.
