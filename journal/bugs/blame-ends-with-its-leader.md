# Blame of a run that had ended was lost with its leader

**How it showed.** A worker proved another witness in a chunk whose shard was damaged. The job failed, and the leader was restarted before the shard was mended. The liar went free, and the honest workers were `unchecked`.

**Found by.** An independent tester of [the fix for damaged keys](damaged-key-frees-a-liar.md).

**Cause.** A new leader only audits a run that has ended. That liar's chunk passes every check, so only a sample could find it, and no receipt waited for a sample's key. A job that was cancelled during its blame had the same gap.

**Fix.** If a run's last proof failed and none of its signers is a convict, the audit finishes its blame, unless this leader has found the witness at fault. After a failed proof, samples wait for a damaged key too.

**Tests.** `so_it_is_by_the_next_leader` in the coordinator's `blame.rs`.

**Cost.** A new leader tests the chunks of an inconsistent witness again, if its run had no receipt yet.
