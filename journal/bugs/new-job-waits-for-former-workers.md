# A new job waited ten seconds for workers who had gone

**How it showed.** [P107 broke once](../runs/promise.md#the-failure): a reserved job took 10.9 s against its target of 10. It came 0.8 s into a term, after a long spell with no steady leader. Its first requests left 10.0 s after the workers had joined.

**Cause.** We had suspected the bucket. But ten seconds from the first arrival is exactly how long [a new leader waits for workers](late-workers-repeat-a-barrier.md).
Every run without an early start counted as resumed: a retry, a span, or an upload that was opened in the term before. At its first barrier, a resumed run waits for all proven workers. A worker leaves a cell that has had no leader for ten seconds, so many never came.
That run's logs were not kept. We found this from the times above, and reproduced the wait in a test.

| option | |
|---|---|
| Count no such run as resumed | Not built. Workers may have computed an upload's first step for the former leader, and their claims would go unheeded. |
| **Wait one second for a run that this leader has acknowledged** | Chosen. At most one step is repeated. |
| **Wait at most half of the tenant's target for any other** | Chosen too. A job that came just before the crash would have missed its target likewise. |

**Tests.** `workers_who_never_return_cost_a_new_job_a_second_…` in the scheduler's `placement.rs`, and `a_run_that_a_new_leader_starts_…` in the coordinator's `wiring.rs`.

**Cost.** With a target of 10 s, a worker that returns over 5 s after the first finds its chunks rebuilt elsewhere.
