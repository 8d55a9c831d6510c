# Seeds with several cells end late

**The problem.** [Four seeds](../runs/promise.md#the-simulator) did not end within the simulator's 300 s. With a longer limit, one had also reported convicts with no verdict.

We logged each cell's workers and moves twice a second. No seed was stuck. The limit is unchanged, but a late seed now runs on, so that its record is checked before it fails.

| seed | its only working machine | with the first three fixes below | at 47780846 |
|---|---|---|---|
| 811527766, `--cells 4` | is `just-late` | ends at 234 s | passes |
| 51642670, `--stacked --cells 3` | is `just-late` | ends at 292 s | **252 s late** |
| 393889738, the same | is `just-late` | 94 s late | **109 s late** |
| 408672872, the same | is honest, beside six colluders with endless keys who choose who is asked | 53 s late | **53 s late** |

Every other promise holds in all four. The last column also has other changes to the shares and to the placing of keys. We did not trace why the second seed is later there.
Of 3,400 fresh seeds in seven modes, 700 of them with those changes, one was late: 1000077000176 with `--cells 3`, for the same lone worker. None broke another promise.

## Fixed

- **A busy cell lent its only working machine to an idle one,** to even out the strangers. An idle cell proves no stranger, and kept that one for over a minute. It now gets none from a cell with jobs, and no worker at all from a starved one.
- **A cell that had waited long sent a newcomer on untried.** It had stalled, and its one worker owed nothing, which passed for being stuck. That now counts only 10 s after the worker came.
- **A worker's turn began again whenever it was late,** since an unresponsive worker counted as absent. One cell so kept it through four jobs while two others waited.
- **A leader that no worker could reach stayed for ever,** if the other cell's few workers were all invited at every look. That cell then seemed to have none to spare. A test on real processes found this one.
- **The simulator forgot archived verdicts.** It told other cells' convicts by the verdicts in the metadata store, which leave it 512 at a time. Each such convict was then "faulty with no verdict" in every other cell.
  At 7e568a24, with a longer limit, seed 408672872 has 559 verdicts, of which 47 are left there. Judged by the feeds, that same run keeps every promise. The service was right.

We had hoped that these would shorten the tail, and they did not. Of 300 seeds from 71000000 with `--stacked --cells 3`, ten took over 150 s before them, and ten afterwards.

## Eleven late seeds on 9e9e329c

These are the last three above, and [eight more](../runs/simulator.md). With `SHARDPROOF_LOG=shardproof_lab=debug` the simulator logs each machine's habits and each request, which showed four causes.
The table has the second of each seed's last request. The limit is a little over 300.

| seed | cause | 9e9e329c | with the first fix below | with both |
|---:|---|---:|---:|---:|
| 301206277 | [a benched worker](benched-worker-holds-a-job.md) | 489 | passes | passes |
| 301173845 | one copy at a time, and turns | 791 | 300 | 241 |
| 51642670 | the same | 561 | 306 | 300 |
| 1000301073876 | the same | 458 | 255 | 245 |
| 301173872 | the same | 351 | 184 | 139 |
| 1000300953904 | the same | 491 | **304** | **44 s late** |
| 1000301070934 | turns | 369 | 247 | 247 |
| 393889738 | turns | 407 | **377** | **80 s late** |
| 185090609 | colluders beside a foreign witness | 361 | 254 | 181 |
| 408672872 | the same | 335 | 335 | 274 |
| 301088203 | the same | 326 | 320 | 206 |

Any change moves a seed, so a single row proves little. Seed 1000301070934 passes by luck. Each cause has a test that forces it.

**A lone slow worker got a sitter's chunks one at a time.** A worker held one copy of a run, and no hedge while it was late. So a barrier of 15 chunks took 150 s at a worker that holds each answer for 10.
Requests that have waited eight allowances now queue together at a worker who has answered for the run. The last column also lets them queue at any proven worker, which saves one wait whenever it comes from another cell.
The test is `a_lone_worker_far_beyond_the_limits_…` in the scheduler's `backstop.rs`.

**Liars kept a foreign witness from showing.** A job failed as `inconsistent_witness` only after an attempt with no lie, which was the last of 16. Its tenant then sent the right witness, and the colluders began again.
But such a witness shows in every attempt: the helper sums do not cancel. If no lie that blame has found explains that, the leader now computes each chunk's sums, which takes no MSM. If all are true, the job fails.
That rests on no worker's word, since a consistent witness's sums cancel under any challenges. The test is `it_fails_in_two_attempts_beside_endless_liars_…` in `accountable`'s `blame.rs`.

| also weighed | why not |
|---|---|
| A constant limit on attempts | Ten small liars could then make the leader compute any proof. |
| Ask no new key after a failed proof | Placement avoids those already. Enforcing it under the simulator's rigged placement would only blunt the test of the bound. |

## Five late seeds on dd873cc9

We had suspected the loss of the metadata store. The traces show that it plays no part. In all five, the only machine that gives true answers is `just-late`, at 10 s a barrier.

| seed | options | late by | why the waits add up |
|---:|---|---:|---|
| 1000647699872 | | 58 s | Two batches have one statement and false witnesses. The first takes two attempts, its twin then one, and the true witness one more. Each takes 90 s. |
| 1000647745378 | `--stacked` | 15 s | A false witness takes two attempts, and the true one a third. |
| 1000647871182, 1000877458627 | `--stacked --cells 3` | 35 s, 38 s | Cells take turns, as below. They wait 205 s and 288 s for that machine. |
| 567418972448 | `--cells 3` | 10 s | The same, for 275 s. |

In the first two, each attempt begins within a second of the one that it waits for. The bound on waiting does not cover them, since no worker is within the operator's limits. We changed nothing.
The first and the last have since passed, but only because other changes moved their draws.

## A lone worker is prodded

[A last resort](stacked-job-waits-for-slow-workers.md#the-fix-a-last-resort) has since replaced this.

`just-late` holds each answer a fifth longer than the last, up to 10 s, until a request is cancelled. With no second worker none ever was, so the leader told it that it had no rival.
Now a worker that is home to all of a run's chunks has one request of each barrier cancelled, after two allowances.

Two earlier tries withdrew very late requests, and were dropped for what that might cost honest slow workers. This one keeps the request wanted. A worker never stops a request that it has begun, so that answer counts as before.
One that was only queued is handed back and asked again, with no miss. That costs a round trip in each barrier, and shows in the timeline. Requests with a download are left alone.

The table has the second at which each seed ended, on 0ea461ea. Bold ones are late.

| seed | options | before | **chosen** | every overdue request, at any worker | only the first of its lane, at any worker | that, after eight allowances |
|---:|---|---:|---:|---:|---:|---:|
| 1000647699872 | | 194 | 20 | 23 | 20 | 62 |
| 1000647745378 | `--stacked` | 172 | 66 | 63 | 178 | 215 |
| 1000647871182 | `--stacked --cells 3` | **324** | 230 | 194 | 260 | 279 |
| 1000877458627 | the same | 297 | 128 | 110 | 171 | 272 |
| 567418972448 | `--cells 3` | 306 | 27 | 30 | 27 | 48 |
| 4410121 | `--scheme powers --cells 3` | **595** | 77 | 74 | 64 | 104 |
| 393889738 | `--stacked --cells 3` | **433** | 161 | 158 | 254 | |
| 1000300953904 | the same | 83 | 57 | 56 | 60 | |
| 1000640001934 | the same | **369** | 141 | 39 | | |
| 51642670 | the same | 212 | 166 | 172 | | |

Cancelling every overdue request is a little quicker here, but would send the whole queue of an overloaded fleet twice.
This helps only against a worker that wants to keep its work. One that ignores it still costs its delay at each barrier, and the bound on waiting promises nothing then.

## Still open

**Cells take turns at a lone worker** that holds its answers back whatever is cancelled. It holds any number of answers at once, so in one cell all jobs share each wait.
With three cells, each pays its own 10 s a barrier. In seed 393889738 the worker hardly ever lacked work.

| option | |
|---|---|
| A worker serves several cells at once | It is the only full cure. No scheduler's books would then be true. Not built. |
| Withdraw a very late request, and ask the same worker again | Tried after eight allowances, with a wait that doubles. This rogue retreats, and two seeds took under a third as many events. But the forced case still took 70 s against 28, and an honest slow worker would lose its work. Not kept. |
| The leader answers very late requests | It would hide every bug that loses a request. Not built. |

A cell could also keep the worker until all its running jobs have ended. By the trace of seed 393889738 that would still leave it late, and it makes the other cells wait longer. Not built.
