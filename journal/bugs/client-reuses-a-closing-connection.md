# The client sent a call on a connection that the server was closing

**How it showed.** A test whose client never repeats a call failed 30.7 s after its previous call.

**Found by.** An independent review of 5b42e6e, which ran the test suite on a busy machine.

**Cause.** The coordinator closes a connection after 30 idle seconds, and the Rust client kept one for 90.

**Fix.** The client keeps one for 15 s. The Python and TypeScript clients open one for each call.

**Test.** The damage test showed it in 2 of 331 cases. `a_connection_is_not_used_again_when_the_server_may_be_closing_it` in `crates/service/cli/tests/clients/faults.rs` leaves one idle for 20 s.
