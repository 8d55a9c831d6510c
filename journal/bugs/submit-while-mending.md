# `submit` failed while its circuit was mended

**How it showed.** A key was lost, and the tenant registered the circuit again. Until that ended, every client's `submit` gave a final error, even for a published batch.

**Found by.** An independent tester of the clients.

**Cause.** The circuit was shown as `queued` or `generating`. Python and TypeScript then sent no public inputs, and Rust could not read the answer.

**Fix.** A registered circuit stays `ready`, except to a caller who waits for the mending. And all three clients wait for a circuit that is not ready.

**Test.** `a_circuit_stays_ready_while_it_is_mended` in the API tests, and the last case of `check_all` in `crates/service/cli/tests/clients/faults.rs`.
