# Workers who fetched nothing kept a job from starting

**Found by** a review of [the budget for keys](../key-budget.md).

**How it showed.** In virtual time, a job with new keys waited 30 s beside an idle store.

**Cause.** A job waits while the budget is spent. Keys counted against it from their order on, whether or not anybody fetched them.

**Fix.** A job waits only while keys arrive at the pace of one slowest link, with 5 s to spare, or while the leader's own marks are slow. Only proven workers are believed, if there are any. [The other options](../one-brake-for-keys.md) lowered the rate.

**Cost.** None in the model's cold start. Proven workers can still claim arrivals, but each claim frees that much of the budget.

**Test.** `workers_who_fetch_nothing_keep_no_job_from_starting` in the scheduler's `tests/fleet/keys.rs`, which was an expected failure.
