# Tests were skipped in silence, and the worker's crate did not build alone

**How it showed.** A test of root's mistakes passed for any other user, the test of systemd's units passed without systemd, and the tests of upgrades upgraded a build to itself. None said so.
`cargo test -p shardproof-worker` did not compile.

**Found by.** An independent review of 5b42e6e.

**Cause.** The test harness hides what a passing test prints. The worker used a feature of `tokio-util` that only another crate asked for.

**Fix.** Each of those tests writes a line that starts with `SKIPPED:`, past the harness. The worker asks for the feature.

**Test.** `scripts/test` checks the worker's crate by itself.
