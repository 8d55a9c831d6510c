# A backlog of many chunks dropped every worker, and took the core

**How it showed.** Five jobs of 4,096 chunks overflowed the session of each worker that joined. Sixteen of 8,192 made a read of a status take 20 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Nothing bounded what one worker was asked. Each plan searched a worker's list for every open request, and the worker went through its whole queue at each event.

**Fix.** A worker is sent 128 requests that go before its next one, and 1,024 in all, so an earlier turn finds room. The rest wait for their homes, or move to workers who run out of work. A worker fetches for 64 requests of each lane ahead.

**Tests.** `a_worker_is_sent_a_window_of_a_large_backlog_…` and `chunks_that_wait_for_room_…` in the scheduler's `queue.rs`.
