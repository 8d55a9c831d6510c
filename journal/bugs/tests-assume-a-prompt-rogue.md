# Two tests could fail on an overloaded machine

**How it showed.** Each failed once, at a load of about 100 on 32 cores. In `a_straggler_is_marked_late_and_its_stand_in_is_credited` the receipt did not mark the straggler. In `every_kind_of_lie_about_lookups_is_blamed_exactly_under_powers_of_tau`, 14 workers were cast as liars and only 13 lied. All 13 were convicted.

**Found by.** The tests themselves. Load alone did not repeat either in forty runs. Stopping their processes at random, for up to 0.6 s at a time on three cores, did.

**Cause.** Both tests assumed what the service does not promise.

- A rogue took the liar's part as a request came in, and lied only when it computed the answer. If a hedge won meanwhile, the rogue dropped the request as an honest worker does, and nobody else could take the part.
  The test also counted liars by their keys. A lie that comes after its job has ended convicts nobody, so one key can lie in two jobs.
- The leader marks a worker late only if the wait was surely its own. It marks nobody whose request it moved while that was on time, who had to download, or whose answer may have waited for a leader that stood still.
  In the run that we repeated, the straggler lost its chunks in one of those ways, and had no line at all.

**Fix.**

- A cast liar now *insists*: it puts off the cancellation and the release until it has answered. `bench` waits for such lies before it reads the logs. A worker with no earlier answer leaves a `stale` lie for later.
  The simulator casts no parts, so its runs are as they were. The test now requires exactly one liar in each fifth job, and none in any other.
- The straggler now has every key, never answers, and is under `--spread`, which moves no request that is on time. The test cannot keep the leader from standing still, so it measures the leader's longest pause.
  If the mark is missing, it plays the scene again only after a pause that is long enough to excuse that, and otherwise fails.

| with processes stopped at random | failed before | failed after |
|---|---|---|
| the lies | 2 of 9 | 0 of 18 |
| the straggler | 1 of 24 | 0 of 120 |

A first version of the new straggler's test failed once in 60. A worker that is measured as slow gets a smaller share of the keys, so the test now asks for more copies than there are workers.

**Test.** `one_who_insists_lies_though_its_request_is_cancelled_and_its_run_ends` in the lab's `rogue.rs`, and the two tests themselves.
