# Python returned an empty answer as success

**How it showed.** When the connection ended within the headers, `proof()`, `verifying_key()` and `skip()` returned `b''`.

**Found by.** An independent review of 5b42e6e.

**Cause.** `http.client` takes the end of the connection for the end of the headers, and of a body with no length. The other two clients did the latter too.

**Fix.** An answer counts only if it has a length, has chunks, or is whole JSON. Otherwise the call is repeated.

**Test.** `crates/service/cli/tests/clients/faults.rs`, for all three clients.
