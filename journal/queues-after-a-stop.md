# Queues at 60 to 75% busy, and after a change of leader

**The problem.** In [the tenth question's run](the-target.md#the-tenth-question) the median batch took 8.8 s, where a lone one takes about 3.5. A change of leader stopped the cell for 3 s, and catching up took 20 to 30.

**The result is modest.** Placement gained 0.1 to 0.3 s of the median, and a fifth to two fifths of the late batches. The workers' CPU and the length of the stop matter far more. All figures but the "real" ones are the model's.

## The model

`cargo bench -p shardproof-scheduler -- stops` plays five minutes with two kills. The heir has a new scheduler, workers join it with what they have begun, and uploads start again.
Batches have the ten barriers of that run, with [their measured shares](workers-cpu.md#by-step), and hosts withhold time as the real ones did. A scene's number is the core-seconds of the average batch, before faults.

We fitted that number and the leader's speed. These rows have the workers and the takeover of that run, and four seeds.

| | busy at 20; 80; 180 ms | median, s | over 10 s | `wires`; light barriers; `open`, s |
|---|---|---:|---:|---|
| 3.84 a second, real | 83; 75; 56% | 8.8 | 32% | 2.6; 2.1; 1.4 |
| `quarter-stops-50` | 83; 78; 63% | 7.9 | 23% | 2.7; 2.6; 1.8 |
| 1.92 a second, real | 49; 33; 15% | 4.7 | 0.3% | 1.4; 1.3; 0.9 |
| `quarter-stops-half` | 49; 39; 21% | 4.9 | 4.7% | 1.2; 1.7; 1.1 |

The real barriers are medians, and the model's are means. The model has no starved leader, nor the first run's third change, and its uploads never slow down. **So it is still kinder when full,** and harsher at half the rate.

## Where a batch's time goes

This is the last reply of each barrier, in seconds a job, at 45 core-seconds with no outage. The median is 6.0 s, of which the upload is 0.9.

| | asked late | round trips | queue | computing | one chunk alone |
|---|---:|---:|---:|---:|---:|
| `wires` | 0.45 | 0.04 | 0.45 | 0.65 | 0.44 |
| eight light barriers | 0.10 | 0.80 | 0.55 | 0.54 | 0.25 |
| `open` | 0.13 | 0.04 | 0.71 | 0.52 | 0.33 |

- **Each heavy barrier waits for about one other MSM,** since one of 39 workers has nearly always just begun one.
- With no straggler the median is 0.7 s less, and with every worker near, 1.15 s less.
- A core-second is worth about 0.15 s.

## What was kept

Each row leaves one change out. They have 42 core-seconds, seven kills and six seeds, where like builds differ by about 0.3 points. A third change to placement, which was dropped, is in all rows.

| without | median, s | over 10 s | requests asked twice, for a job |
|---|---:|---:|---:|
| nothing | 5.57 | 4.6% | 9.2 |
| **Later turns count as load.** Uploads overtake each other, so a job was often laid out after later ones, and took their workers. | 5.65 | 4.9% | 11.3 |
| **A cached reply leaves its worker's clock alone.** It had made the step in hand seem up to 16 times too quick, and such workers then had 20 MSMs queued beside others with two. | 5.61 | 5.0% | 9.7 |

Three more came from the model.

- **An MSM should pause for every light step,** and not only for earlier turns. That takes 0.26 s off the median, and 0.8 s off the 99th percentile. The scenes with stops have such workers.
- **Asking a new leader's runs again barrier by barrier** made 13.0% late with seven kills. Without it 7.8% were, and 7.2% if the leader only stood still. The scenes now have [one round trip for all](takeover-pause.md).
- With that, a run may first be read when it lacks only a departed worker's reply. It took that for all its workers, and waited 10 s. The 99th percentile was 15.7 s for 11.7.

## On fresh seeds

Means of seeds 100 to 105, before and after the two changes in the table. Both sides have the three above.

| scene | busy | median, s | 99%, s | over 10 s | the worst seed | over 10 s with stops of 1.5 s |
|---|---:|---|---|---|---:|---:|
| `quarter-stops-50` | 77% | 6.88, 6.59 | 12.7, 12.0 | 6.1%, **4.7%** | 8.8% | 3.5% |
| `quarter-stops-42` | 65% | 5.15, 5.03 | 10.1, 9.8 | 1.1%, **0.8%** | 1.6% | 0.09% |
| `quarter-stops-36` | 56% | 4.37, 4.29 | 8.6, 8.4 | 0.10%, **0.06%** | 0.09% | 0 |
| `trial-stops-42`, a cell of 333 | 66% | 5.07, 4.94 | 9.5, 9.1 | 0.6%, **0.4%** | 0.9% | 0.13% |
| `trial-stops-ifma` | 40% | 3.05, 3.04 | 6.45, 6.42 | 0, 0.01% | 0.07% | 0 |

**So 99% within 10 s needs about 42 core-seconds or fewer, and is missed at 77% busy.** With IFMA, 99% are within 5.2 s with stops of 1.5 s, and 6.4 s with stops of 3 s.

Of nine older scenes, with three fresh seeds, four gained 0.1 to 0.2 s of the median, and four moved by 0.02 s or less. `market-250` lost 0.07 s, and 0.3 s of its 99th percentile. That of `late-stalled` rose from 15.6 to 16.3 s.

## A leader that is the limit

Counting later turns made a job cheaper for a healthy leader. So the test that an overloaded one keeps 90% of its peak then failed, with 346 jobs for 360. It had passed by 1%.
Over a third of that leader's planning priced moves for requests that were only queued. **It now makes no such move while it limits admission.** Late requests are still hedged, but lateness counts once.

| seeds 100 to 102 | `late-doubled`, jobs a second | `late-leader`: jobs a second; 99%, s | `late-stalled`: 99%, s |
|---|---:|---|---:|
| before | 15.0 | 14.4; 18.7 | 16.3 |
| detours also while jobs queue for the leader | 14.7 | 15.0; 18.1 | |
| **no moves** | **16.6** | **15.9; 10.6** | **15.2** |
| both | 16.0 | 16.3; 10.8 | 15.0 |

The tables above were taken before this change.

## What lost

These were switches in one build, with four to six seeds, and none was committed.

| | |
|---|---|
| An earlier turn's `open` pauses a later `wires` | 0.7 s worse. `open` gains 0.15 s, and some `wires` of every job is interrupted. The forecasts did not know of it. |
| Far workers do only `wires`, and near ones rebuild the chunk | 0.1 to 0.5 s worse. It saves 0.3 s of round trips, but the rebuilding delays every job's light steps. |
| Giving each chunk to its least loaded holder, in place of shares and a matching | Nothing. We had blamed the matching for the queues that the cached replies caused. |
| Counting a worker's other runs when a first step moves | A quarter fewer moves, and no time. |
| Letting inherited runs in at once; more work in hand; more early uploads; no budget for hedges; earlier hedges; heavier penalties; another weight on load; freer moves for `open` | Within the noise, or at most 0.07 s. |
| A new leader that knows the old one's measurements | About 0.15 s, and a tenth of the late batches. It needs a stored record. |
| Stocking three times as many keys while idle | 0.16 s, for 17 GB in place of 8, and a tenth more of the leader's work. |
| Stopping a cancelled MSM | 1% of the CPU, and 0.05 s. |
| Whole jobs on their own workers | Not built. [Crews](crews.md) have lost twice, and each `sha256` batch would cross half of every crew. |

**Chunks of half the size would gain most,** since they halve each wait for an MSM: 0.55 s of the median, and a fifth of the late batches, if we allow 5% more CPU for smaller MSMs.
But the leader's work for a job rises by three fifths, and 30 batches a second need that time. So [the default](default-cut.md) stays: 39 chunks of `payments` with several cells or 1,000 workers, and 611 for one cell of 256, which the trials avoid by `--expected-workers 1000`. A cut into 77 has not run on separate machines at this load. Cutting `sha256` into 63 chunks, for 126, made its median 1 s longer.

## Rules taken out in turn

With 42 core-seconds and six seeds, the median was 5.03 s. Without detours it was 5.16, without stocking by distance 5.07, and without the slack in quotas or the short count of cancelled downloads 5.04.
The last two are for small fleets and cold ones, which these scenes lack, so none was deleted.
