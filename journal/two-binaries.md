# Two binaries

**The problem.** The one binary that people deployed also held the rogue workers, the simulator and a coordinator
that kills itself. Splitting it is easy. The hard part is that the lab must start the real `shardproof`, and the
tests need both, while cargo builds only the binaries of the package in hand, and `cargo run` only one of those.
A lab that starts yesterday's server passes tests, and reports figures, for code that it did not run.

**The options.** These were weighed from how cargo works; only the last was built.

| option | why not |
|---|---|
| Two packages | `cargo test -p shardproof` would not rebuild the lab. Building it from inside a test resolves other features than the test's own build, so the shared crates would compile twice. |
| The lab has the honest commands too, and starts itself | Never stale, but the benchmark and the campaign would judge a binary that nobody deploys. |
| Cargo's artifact dependencies | They say exactly this, and need a nightly compiler. |
| **One package, two binaries, and the lab as an optional dependency** | Chosen. |

Cargo builds both before any test. `--version` ends with a digest of the sources, and the lab refuses a
`shardproof` with another. Under `cargo run` it builds the missing one instead, so the README's command is as it was.

**The price.** `cargo tree` shows the lab unless it is given `--no-default-features`, and a build of both compiles the
prover's fixtures. So `tests/binaries.rs` checks both that tree and the symbols of the binary that was linked.

**What was not foreseen.** `up` and `configure` are for users, and were written on the lab's clusters. Processes,
credentials and stores became the crate `local`.
