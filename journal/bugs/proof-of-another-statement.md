# `proof(job)` returned the proof of another statement

**How it showed.** The service was restored between the client's two calls, and the batch was given another statement. The client returned that proof.

**Found by.** An independent tester of the clients.

**Cause.** All three clients compared the statement only before they fetched the proof.

**Fix.** They read the status again after it.

**Test.** `check_all` in `crates/service/cli/tests/clients/faults.rs`, for all three clients.

**Cost.** One more call for each proof.
