# A full fleet, and its keys

**The problem.** In [a quarter of the target](the-target.md#the-ninth-question) the workers had no IFMA and were 87% busy. They received 85 MB a batch, against 5 MB of slices, and `sha256` took three times as long as `payments`.

All figures but those of the first table's "real" rows and of [the sources](#garage-against-a-standby) are the model's. Nothing here has run on separate machines.

## The model

`cargo bench -p shardproof-scheduler -- trial` plays the target from a fleet that has proved nothing, and `quarter` a quarter of it. Keys have their measured sizes: 8.4 MB of bases for a chunk, and a shard of 0.6 to 1.3 MB. `payments` and `poseidon` are taken to have the same bases.
Stragglers all change at the same moments, as the benchmark's do. One liar in three spoils a whole attempt, and proofs are published in order. Circuits are registered 85 s before the load, and keys come at 360 MB/s. There is no outage.

| the old scheduler | busy | median, s | of `sha256` | MB a batch |
|---|---:|---:|---:|---:|
| 1.5 a second, real | 35% | 6.0 | 8.2 | about 20 |
| `quarter-light` | 33% | 5.5 | 6.5 | 22 |
| 3.75 a second, real | 87% | 15.6 | 46.5 | about 85 |
| `quarter-full` | 87% | 10.1 | 16.8 | 77 |

We fitted the steps' costs to these runs. **The model is kinder than the machines were,** whose uploads took twice as long, and whose leader was killed and starved.

## Where the bytes went

We had expected placement on workers without keys. It was the backstop: about 90% of the bytes under load. Placement queued first steps at the near workers until they were overdue, and each then had two copies sent to idle workers. Those were idle because they had no keys, or had been stragglers.
Hedges were 5%, and homes 1%. No worker evicts a key at this size.

**The floor** is one chunk of each circuit on each worker, since any less leaves a worker idle. That is 20 GB for the fleet, or 4.5 MB a batch over five minutes, and it can all come before the load. Churn adds 1.3 MB.

**Little of the 60 core-seconds is waste.** The real runs spent 58 at a third of the load and 61 when full. The rest of the gap to IFMA's 25 is the kernel, and a mix with `sha256`.

## What it came to

Five minutes, seed 0. Each pair is before and after, but for the deletion of wishes and the forgiving in lone jobs.

| scene | busy | over 10 s | median, s | 99%, s | MB a batch under load |
|---|---:|---|---|---|---|
| `trial-ifma` | 43% | 0, 0 | 3.7, 3.2 | 6.2, 5.6 | 2.2, 1.9 |
| `trial-mixed`, half with IFMA | 58% | 0.2%, 0.02% | 5.5, 4.4 | 8.9, 7.6 | 6.6, 2.3 |
| `trial-plain` | 87% | 37%, **12%** | 9.4, 8.1 | 61, **16** | 26, 12 |
| `quarter-full` | 86% | 52%, **32%** | 10.1, 9.0 | 40, **19** | 77, 23 |

About 5 MB a batch come before the load, and 8 in the quarter. **Without IFMA the target is still missed.** A job on far workers takes about 8 s there, so a burst, a liar or `sha256` puts it over.

Each row below leaves one change out of `trial-plain`, for two minutes with seeds 0 and 1. There are about 1,670 batches.

| without | over 10 s | 99%, s | MB |
|---|---|---|---|
| nothing | 69, 94 | 11.5, 11.9 | 12 |
| **Stocking.** Every worker gets one chunk of each busy circuit: the one with the fewest holders at its distance, or whose bases it has. | 238, 176 | 13.1, 12.8 | 15 |
| **Retests.** An idle worker with a penalty gets copies, and each timely answer halves it. | 253, 203 | 14.8, 14.0 | 10 |
| **Free moves.** A first step moves to a holder with no MSM, outside the budget for hedges, and also while a few jobs wait. | 203, 272 | 13.6, 14.1 | 13 |
| **The queue.** A few waiting jobs no longer end first come, first served, and a large job passes a backlog where the usual one does. | 295, 321 | 17.1, 15.8 | 15 |
| **Copies count for 30 s** against the budget that lets the backstop pass laggards over. | 270, 229 | 13.9, 13.7 | 25 |
| **Load counts fourfold** against distance. It gains 0.4 s of the median in `trial-mixed`. | 81, 112 | 11.4, 12.2 | 11 |
| Offers to all holders, and not the last twelve. It only saves bytes in the quarter: 24 MB for 30. | 70, 77 | 11.6, 11.3 | 12 |

The fifth makes the rule for laggards apply more often. The bound and its check are as they were. With sources three times as fast nobody lags, the times are the same, and 19 to 28 MB flow.
The leader's work for a job rose by 4 to 17%. In a deep backlog free moves and the weight on load took keys from 6 MB to 92, so they stop once a quarter of the jobs wait.

[A full fleet that keeps failing](reserved-shares.md#tried-for-the-faulty-fleet) now meets its target. [Far workers after a cold start](bugs/cold-start-sends-jobs-far.md) are rarer, but still a known issue.

## Garage against a standby

Two fresh workers fetched 289 MB from a local cluster, four times, on a busy machine. Idle CPU is subtracted.

| core-seconds a GB | Garage's three nodes | the coordinators | the workers | seconds |
|---|---|---|---|---|
| from Garage, one key at a time | 3.1 to 3.5 | 0.3 to 0.7 | 2.9 to 3.2 | 3.1 to 4.6 |
| from the standbys, eight at a time | 0 | 1.5 to 1.7 | 2.5 to 2.8 | 2.1 to 2.6 |

So with one cell a key's URL also carries a voucher, which is tried first. With several cells the other coordinators lead, and keys stay with Garage.
**Keys explain only about 0.3 of the stores' 1.9 core-seconds a batch,** but for what the tunnels between the machines took.

## What lost

None of these was committed. All were tried on `trial-plain`.

| | |
|---|---|
| Abandoning a cancelled request's downloads | It seemed to halve the bytes. But the scheduler still counted them, which spent the budget: with true books it saved a tenth. That led to counting copies for longer. |
| Fetching a request's keys eight or four at a time | 2 to 18% fewer bytes, and more round trips for a cold home. |
| Idle holders first for the backstop's kept places | Nothing, and it reads a claim. |
| Letting jobs in sooner, or later; a doubled estimate for `open`; far workers first for a far job | Nothing, or worse. |
| Compressed points | Not built. It would halve the bases, for a square root on each of a chunk's 131,072 points. |

Two more would change what [the manual](../docs/scheduling.md) says. With allowances ten times as long, 8 MB flowed in place of 26, before copies were counted for longer. If only jobs in their first step counted as a tenant's backlog, 45 batches were late in place of 69.

## Rules taken out in turn

Eighteen were, each in `quarter-full`, `cell-cold`, `faults-128` and `market-250` with two seeds, and against the scheduler's tests.

| | rules |
|---|---|
| The scenes need them | following keys on their way; the tide of admission |
| Only a test does | slack in quotas; a chunk's last worker; passing chunks on; shares for late workers; the good streak; keys by distance; warming; the budget for hedges |
| Neither, but they are for cases that these scenes lack | counting lateness twice; slack for hiccups; downloads for a lone job's moves; excusing waits for the store; idle circuits; workers who fetch nothing; offers to all holders |
| **Deleted** | wishes for keys, which also gained nothing in five more scenes with three seeds |
