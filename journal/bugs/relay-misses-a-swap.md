# The relay missed a reorganization that swapped a batch

**How it showed.** A reorganization deeper than `--confirmations` put another poster's batch, with the same roots, in the place of one that the relay had called accepted. The relay posted on, and exited with 0.

**Found by.** An independent review of the clients.

**Cause.** It noticed a reorganization only if the contract's count fell between two looks.

**Fix.** It remembers the block at which it last compared a batch. If that leaves the chain, it compares all of them again.

**Test.** `a_reorganization_that_swaps_an_accepted_batch_stops_the_relay` in `crates/service/cli/tests/relay/main.rs`.

**Cost.** One more call to the node at each look.
