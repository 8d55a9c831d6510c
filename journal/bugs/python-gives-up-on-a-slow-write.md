# Python and TypeScript never finished a write that took over a minute

**How it showed.** On a slow link to S3, Python's `register` of a circuit that was ready timed out after three tries. The command succeeded.

**Found by.** An independent tester of the clients.

**Cause.** The leader reads all the keys before it answers. These two clients gave each try the same minute, and the next began the reading again.

**Fix.** As in Rust: if the coordinator still leads, the write is sent again with twice as long. The first five such tries use up no patience.

**Test.** `check_registering` in `crates/service/cli/tests/clients/faults.rs`.

**Cost.** A frozen coordinator costs such a write five more seconds.
