# A worker that had joined could not fetch from a crowded gateway

**Found by** [a run with 10,000 workers](logins-livelock.md), whose first job had not ended after a minute.

**Cause.** A worker fetches on a second connection, so that no order waits behind keys. Until its first call, that counts as a stranger, and newer ones push it out. The second try dialled again.

**Fix.** The second try uses the session's own connection. The gateway cannot keep places for such connections, since it learns whose they are only after the handshake.

**Cost.** After a failed fetch, orders can wait behind an input. We have not repeated the run with 10,000.

**Test.** `a_worker_that_gets_no_second_connection_fetches_over_its_session` in the lab's `gateway/honest.rs`.
