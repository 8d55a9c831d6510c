# One tenant held up all key generation, and slow bodies held all the threads

**How it showed.** A small circuit was still queued after 45 s, behind a file that had to be refused, of a tenant whose token was revoked. The slow bodies of 33 tenants stopped every other call that needed a thread.

**Found by.** An independent review of 5b42e6e.

**Cause.** All tenants shared one turn, and every row was checked before the setup's size was looked at. A body held a blocking thread until it ended.

**Fix.** Each tenant has a turn of its own, and tenants generate side by side within [a budget](key-generation-takes-the-leaders-memory.md) of which none can take more than half. The size is checked first, and revoking the token stops the work.
A body takes a thread only while there is something to write.

**Test.** `the_largest_step_holds_up_no_other_and_stops_with_its_token` in `intake/keygen.rs`, and `a_body_that_comes_slowly_holds_no_thread` in `intake/spool.rs`.
Counting a real coordinator's threads was tried first. Its pool keeps the threads of a burst alive while it has any work, so that test failed by chance.
