# Workers who came back two seconds late had a barrier repeated

**How it showed.** After a crash, 234 of 256 steps were computed twice.

**Found by.** An independent review of 5b42e6e.

**Cause.** A new leader waited one second from the first arrival. A worker can need nine to notice a silent crash and connect.

**Fix.** It waits for the next to return, for longer the more chunks are missing, and for ten seconds at most. It does not wait for convicts. A fixed three seconds covered too little, and cost every failover with one dead worker.

**Tests.** `workers_who_come_back_over_nine_seconds_keep_their_chunks_…` in the scheduler's `placement.rs`.

**Cost.** A failover in which half of a run's workers are gone for good holds that run for ten seconds.
