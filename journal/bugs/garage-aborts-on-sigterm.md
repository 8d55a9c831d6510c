# Garage aborted on SIGTERM

**How it showed.** Under load, a node that was told to stop sometimes ended with SIGABRT: once in 12 stops, with each sync slowed by 15 ms. Nothing was lost.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** A row that arrived while it stopped was sent to the queue of blocks, which had been closed, and the result was unwrapped.

**Fix.** `deploy/garage.patch` drops that entry, as a crash would.

**Test.** `a_node_that_is_told_to_stop_during_a_put_does_not_abort` in `crates/service/lab/tests/stores/operations.rs`.
