# On a busy fleet, one worker held a job without bound

**How it showed.** Beside six ordinary tenants, a job of one chunk waited for up to 90 s on a worker that sat on it. The simulator's seed 1597003433 did not end for the same reason.

**Found by.** An independent review of 5b42e6e. An earlier review had seen the simulator's seed fail.

**Cause.** The backstop gave copies only to workers who owed nothing, and a shared fleet has none.

**Fix.** From two allowances on, a worker is idle for a request if all that it owes has a later turn. That keeps the bound, and a run that is only queued gets no copies.
That alone was not enough for the seed, whose one honest worker holds each reply for seconds, so that its jobs took turns. So from eight allowances on, a request is also queued behind earlier turns, at one more worker for each doubling of its age.

**Tests.** `a_sitter_does_not_hold_a_job_while_the_honest_are_busy_with_later_ones` and `a_run_that_is_only_queued_…` in the scheduler's `backstop.rs`; `shardproof-lab simulate --first 1597003433 --seeds 1 --scheme powers`.

**Cost.** An overloaded fleet now makes some copies.
