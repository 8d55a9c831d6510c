# Where a spoiled job's time goes

In [the quarter of the target](the-target.md#a-quarter), the median batch took 6.1 s, and the 13 that a liar spoiled took 12.1 s. They are the 99th percentile. This page found where that goes. [Early blame](early-blame.md) later cut it for lies outside commitments.

## What the leaders' logs show

We had expected blame: fetching keys, replaying and filing evidence. It is a small part.

| | cases | seconds |
|---|---:|---|
| From a failed proof to its verdict | 7 | 0.31 to 0.59 |
| From there to the proof, after a false opening | 2 | 0.15 and 0.43 |
| The same after any other lie | 5 | 2.1 to 5.5 |
| An attempt went on, though another job had convicted its liar | 7 | 0.3 twice, and 2.7 to 4.0 |

So a spoiled job is simply proved twice, but for its upload and most of its wires. Every barrier after a lie has new challenges. The second attempt already goes first, since it keeps the job's turn.
One liar spoiled five jobs of one cell at once, and those were five of the seven slowest.

## Options

| | |
|---|---|
| Keep bases on each leader's disk, as shards are | Not built. It can save only a part of 0.3 to 0.6 s, and each coordinator would download 1.9 GB from stores that keys already fill. |
| Replay the convict's few other chunks on the leader | Built for late lies in c154aa14, and removed. See below. |
| Rewind every run at once when a worker is convicted | Not built. It would have saved about 3 s in five of the 14 attempts, and their jobs would mostly still have taken over 10 s. |
| Check each chunk's sum-check at each barrier | Built later, for the sum. It would save the opening, about 1 s, and more for garbage. A liar who lies in a commitment passes it. |

**The last two trade a promise.** A second liar in a spoiled attempt is always convicted, because each chunk's opening is checked. An attempt that is abandoned has no openings, so only a replay of every chunk would find that liar.
To keep the promise, the spoiled attempt must finish beside the new one. A run and its journal hold one attempt at a time, so that is a redesign.

For the replay, this is the mean time of the spoiled jobs in `simulate-fleet --workers 42 --chunks 39 --log-chunk 16 --upload-ms 1000 --scenario cheater --lie LIE`, over seeds 0 to 2. A clean job takes 2.36 s.

| who redoes the convict's other chunks | `wires` | `garbage` | `other-witness` | `helper` | `rounds` | `table` |
|---|---:|---:|---:|---:|---:|---:|
| **The fleet** | 3.73 | 3.75 | 3.75 | 3.65 | 3.78 | 3.76 |
| The leader | 3.78 | 3.82 | 3.89 | 3.62 | 3.64 | 3.36 |

It gains only after a late lie, and the slowest job took 4.9 s either way. The leader would replay up to four chunks where a test holds it to one.

## Asking ahead

Later changes to placement left `one_liar_at_most_doubles_a_small_job` 2% over its limit in two cases of ten. We printed every request, task and commit with its virtual time. A clean job took 1.82 s.

| a spoiled small job, in the model | ms |
|---|---:|
| From the last opening to the rewind, of which one replay is 100 | about 150 |
| **Then the wires of the convict's other chunks, with the fleet idle during the replay** | 100 to 185 |
| The later barriers again, with one worker fewer | about 1,400 |
| **In the slowest job, an early replay that mostly read an honest worker's chunks** | about 330 |

Commits and bodies cost 10 to 30 ms a barrier, so they were not worth a change. We removed the two waits in bold.

- **The first step is asked during the replay.** It has no challenge, so it needs neither the verdict nor the rewind. Frugal blame asks it for the other failed chunks, if one replay may explain them all. The replies are held in memory, and the next attempt treats them as if they had just arrived. No record changes.
- **Early blame defers the chunks of one who only handed a misfit on,** until it is convicted. The liar had taken one request from that worker, and both had all their chunks replayed.

These are `simulate-fleet --scenario cheater` with the tests' fleets. The small one has `garbage` and `lie:wires`, and the full one `garbage`. Nothing was tuned, and seeds from 100 were not traced.

| the slowest job, in clean jobs | before | after |
|---|---|---|
| Small, the test's seeds 0 to 4 | 1.83 to 2.03 | 1.77 to 1.98 |
| Small, seeds 100 to 109 | 1.80 to 2.02 | 1.76 to 1.94 |
| Full size, seeds 0 and 100 to 102 | 1.82 to 1.89 | 1.75 to 1.85 |

The mean spoiled job fell from 3.42 to 3.36 s, and at full size from 5.76 to 5.54 s. The two changes were timed only together. The second acts in about one job of twenty, so the mean is nearly all the first's. Neither was timed on real processes.

**Cost.** After a false opening the leader mends the proof itself, so the first steps that were asked ahead go unused and unpaid, like a hedge that loses. So do those that a crash finds in memory.

**What is left.** The job at 1.98 still holds a barrier for 190 ms, for an early replay that finds an older lie, and blame then replays that chunk again. [A layout with far workers](bugs/cold-start-sends-jobs-far.md) could still break the limit, though none did in 61 more seeds (9 to 39, 200 to 229), whose worst was 1.94.

**What failed.** We first asked ahead however many liars there were. With seven, the three who were not yet on trial got their own chunks back, which a test of the coordinator caught.

**Rejected.** Replaying the wires alone first would look 70 ms quicker, but mostly because the model charges a whole replay where a real one stops judging a signer at its first lie. Other lies would pay for a second fetch.
