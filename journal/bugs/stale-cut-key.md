# A long-lived client kept a stale cut key

**How it showed.** The service started afresh, and the circuit was registered with another chunk size. Every `submit` of a client from before was refused.

**Found by.** An independent review of 5b42e6e.

**Cause.** The client kept cut keys by the circuit's id.

**Fix.** Each submission asks for the key's hash, and uses the kept key only if that matches.

**Test.** `a_client_follows_a_circuit_that_was_registered_again_with_another_cut` in `crates/service/cli/tests/api/following.rs`.

**Cost.** One more round trip for each batch.
