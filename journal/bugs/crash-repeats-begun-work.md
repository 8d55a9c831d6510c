# A new leader had finished steps computed again

**Found by.** A reading of two earlier fixes, [for a stranger's trial](crash-after-a-trial.md) and [for workers who never return](new-job-waits-for-former-workers.md).

**How it showed.** A hedge or a rebalancing moved a chunk, and the leader died in that barrier. The next leader gave the chunk to its former worker, which computed the step again. And a worker that returned after the leader's wait was not asked for the answer that it had.

**Cause.** A new leader knew only who had signed the last barrier. A worker's list of chunks did not say which step it had reached.

**Fix.** A worker's first message lists the requests that it has in hand or has lately answered. A resumed run asks it for those, whenever it joins. Its answer cancels any other copy. A request's digest covers its slices, so only a worker who was asked, or its accomplice, can name one.

| option | why not |
|---|---|
| Record each move in the journal | Each hedge would wait for a commit, and late workers would gain nothing. |
| Always wait ten seconds | That missed tenants' targets. |

**Cost.** Up to 9 KiB more in that message. Earlier builds ignore the field, or send none. A step that another worker has begun before its first worker returns is still computed twice, as for any worker that is late.

**Tests.** `a_chunk_that_had_just_moved_is_resumed_where_its_step_was_begun` and the test after it, in the scheduler's `placement.rs`.
