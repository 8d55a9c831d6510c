# Review of making way, the last resort and early blame

A tester who wrote none of it tried [making way](../making-way.md), the leader as last resort, and attempts that a verdict cuts short. The programs were those of 0db82e59, with etcd and Garage, on a busy machine. No speed was judged.

## Finds

| what happened | |
|---|---|
| The check of the promises sent no true batch as slices, or straight to the bucket. The client now streams its slices with no stated length, and the check's slicer could not read them. It showed only because P30 had no case. | Fixed in the check. P30 then had 483 cases, and held. |
| A new leader [waits less for a large fleet](../takeover-pause.md), which narrows P45. With 134 proven workers back, any gap of 0.3 s between arrivals ends the wait. It used to last at least 1 s, and 5 s with a quarter of a run's signers missing. So a group that comes back half a second after the rest has its open steps asked of others. | Open. It was read from the rule and its test, and not seen on real processes. The manual now states the rule. |
| The time for which a job has been held is not on record. Where all workers sat, a job that had waited 20 s waited over 60 s more after a takeover. | Open. It costs only time. |

## What held

| trial | result |
|---|---|
| The check of the promises, seed 71101: 3 minutes at twice the pace | 81 faults, 18 terms, 1,254 proofs verified, 17 verdicts. All that was judged held. P30 was not, as above. |
| Two cells, seed 71103: 1.5 minutes at twice the pace | 34 faults, 1,086 proofs verified, 40 verdicts. All held. |
| `starved-leader`, seed 71102 | All held. Six leaders had an offer after 3.6 to 11.9 s. The longest silence was 0.8 s. |
| `slow-worker` and `cheater` with no lag of marks, seed 71104 | 690 proofs verified, 23 verdicts. All held. |
| A leader's links slow by 250 ms, among three regions | The rate came back to the 10 a second that were offered. The slowest batch took 20.4 s, where the aim is 15. |
| Two runs with liars hired in pairs, one to lie early and one late, in several jobs at once. 12 leaders were killed or stopped. | 722 jobs were proved, 128 of them after a failed attempt. All 88 liars were convicted, and nobody else. None was paid in any of the 181 cases of a liar and a run. P42 held. |
| The second of those logged every request. | In 57 runs a worker saw a second challenge, always after a verdict on a liar of that run. 16 attempts with a false commitment ended before their openings, two of them with a second liar. |
| The last resort: slow workers, a slow liar and two sitters, then the sitters alone, with a cancel and a killed leader | 27 of 27 jobs were proved, and the proofs verified. Only the liar was convicted. The sitters had only `late` lines, and jobs that the leader proved alone had receipts with no worker. |

The first run with pairs of liars reported no second challenge, and so tested nothing of P44: the rogues had not been told to log requests.

## Replaced tests

| test | verdict |
|---|---|
| `relief` and `step_down`, now `making_way` | As strict for the rule: each old case has a new one, but for the doubling wait, which is gone. Less strict for the wiring. No unit test now takes a full disk or an unreached leader from `Vitals` to the rule. |
| `a_full_fleet_that_keeps_failing_...`, on four seeds | The same limit. To end the known issue, all four must now meet it. |
| `a_leader_at_four_fifths_...`, as f3573333 left it | Less strict: it held a mean, where it had held each of the last 100 jobs to 8 s. On seeds 0 to 6 their slowest took 5.8 to 6.9 s after a stall, but for seed 0's 8.4. With no stall it took 6.2 to 7.3. |
| `the_time_that_an_answer_waits_...` | It reads the worker's speed, which is more direct. The tester did not run it without its fix. |
| The test of prodding | Deleted with its mechanism. |
| `a_lone_worker_that_is_far_too_slow_...` | Stricter: nothing may be asked twice. |
| Three expected failures that became ordinary | The same seeds and limits. But the simulator's seeds have the last resort only when every truthful worker holds back, though the service always has it. |

## Three statements of the manual

- With no honest worker, the leader may prove jobs slowly. That is no weaker, and P29 stands.
- A second liar's answers that a verdict discards are only sampled. The words of P41 and P53 hold. Yet one such false answer can now be paid as `redone`, with its signer unnamed, where its opening would have named it. No trial showed that.
- The first bound on lies gained `2T + B×blame`. That is a weaker bound, though no numbered promise states it.

## Not tried

The admission window under overload, a paused MSM, lending by itself, etcd's leadership by itself, the last resort on large chunks, and a takeover with over 40 workers.
