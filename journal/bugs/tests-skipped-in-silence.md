# Tests were skipped in silence, and the worker's crate did not build alone

**How it showed.** A test of root's mistakes passed for any other user, the test of systemd's units passed without systemd, and the tests of upgrades upgraded a build to itself. None said so.
`cargo test -p shardproof-worker` did not compile.

**Found by.** An independent review of 5b42e6e.

**Cause.** The test harness hides what a passing test prints. The worker used a feature of `tokio-util` that only another crate asked for.

**Fix.** Each of those tests writes a line that starts with `SKIPPED:`, past the harness. The worker asks for the feature.
`scripts/test` now installs `systemd-analyze` and builds the earlier commit, so those two always run there.

`the_hermez_ceremony_is_named` needs a real file of the ceremony. [The smallest](../../tests/ceremony/README.md) has 378 kB and is now in the repository, so that test always runs.
A test is still skipped, and says so, if the machine lacks what it needs: root, a kernel's instructions, ACLs or network namespaces.

**Test.** `scripts/test` checks the worker's crate by itself.
