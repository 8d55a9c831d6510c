# The tail of a busy cell

**The problem.** In [the whole target](the-target.md#the-fifth-question) the workers were a third busy, yet even cells with a quick leader missed 99% within 10 s. We blamed stragglers, and hedges that came too late. That was mostly wrong.

## Where the time went

The run with 39 chunks kept timelines for a sample that leans to its slowest batches. These are mean seconds, of the 576 in the four cells whose leaders were neither overloaded nor killed.

| of those | `sha256` | upload | `wires`, after it | `helper` and `open`: half, and the rest | light steps: half, and the rest | between barriers | all |
|---|---:|---:|---:|---:|---:|---:|---:|
| the quicker half | 5% | 1.5 | 0.9 | 0.4 + 0.8 | 0.7 + 0.6 | 1.1 | 6.2 |
| the slowest quarter | 83% | 3.9 | 2.8 | 0.7 + 2.2 | 1.1 + 1.5 | 1.9 | 15.1 |
| the slowest six | 100% | 7.0 | 5.7 | 0.7 + 2.2 | 1.3 + 1.7 | 2.3 | 23.1 |

So the tail is `sha256`, and a quarter of its time is its upload.

## The model

`cargo bench -p shardproof-scheduler -- tail SEED` plays one cell: 168 workers, 11 tenants and 2.5 batches a second, with uploads, stragglers and churn. A scene's name has the chunks of `payments` and `sha256`.
We fitted the steps' costs, the uploads and the gaps to that run. The waits for the last answer then came out like its own. Each pair is the median and the 90th percentile.

| seconds | `wires` | `helper` | `open` | the batch |
|---|---|---|---|---|
| `payments`, real | 1.0, 2.2 | 0.5, 1.1 | 0.7, 1.1 | 6.7, 10.9 |
| in the model | 1.0, 1.8 | 0.6, 1.3 | 0.8, 1.4 | 7.3, 8.8 |
| `sha256`, real | 1.9, 3.4 | 1.2, 2.8 | 1.3, 2.5 | 12.3, 18.4 |
| in the model | 2.1, 3.2 | 1.2, 2.5 | 1.2, 2.5 | 11.8, 16.4 |

It has no liar, and no upload of over 4.1 s. Its leader does not slow with the number of requests.

**The floor** is the upload, twelve barriers of 0.17 s, and one chunk on a slow core. That is about 4.4 s for `payments`. `sha256` has two chunks for each near worker, and needs 6.2 s, or 7.5 with its slowest upload.

## What it showed

1. **Over half of the near workers were being avoided.** A straggler's spell lasts 10 s, but its penalty halved only every 30 s. The others were crowded, so keys kept spreading. Now a miss after a good streak halves every 4 s, and more slowly the longer misses go on.
2. **Every small job passed each large one.** With 15 jobs under way the line was always longer than eight small jobs, so newcomers cut in. Now, while no job queues, a job passes only what one tenant has beyond eight times its cost.
3. **`helper` queued behind other jobs' MSMs,** though with 16 lanes it takes a fifth of their time. From eight lanes on it runs as field work does.
4. **A chunk had fewer than its four copies,** since each worker of a large fleet fetched only one chunk ahead. [An earlier model](key-budget.md#what-each-rule-gains) had shown no gain from lifting that.

## What each change gains

`tail-39-126`, with seeds 0 to 5 pooled, which is 4,200 batches. The 99th percentile moves by about 0.5 s between like builds.

| | median | 90% | 99% | within 10 s | MB of keys a job |
|---|---:|---:|---:|---:|---:|
| before | 6.7 | 9.2 | 13.2 | 93.2% | 9.1 |
| 1 alone | 6.3 | 8.3 | 12.2 | 96.1% | 6.9 |
| 2 alone | 6.8 | 8.7 | 11.9 | 95.9% | 7.6 |
| 3 alone | 6.5 | 8.7 | 12.6 | 95.2% | 8.5 |
| 4 alone | 6.7 | 8.8 | 13.1 | 94.7% | 8.6 |
| all four | 6.2 | 7.8 | 10.5 | 98.5% | 6.4 |
| **as kept,** with 1 narrowed as below | 6.2 | 8.0 | 10.9 | 97.8% | 6.6 |
| all four, and eight copies under load | 6.1 | 7.7 | 10.1 | 98.9% | 9.7 |

**So the model still misses 99%.** Quick forgiveness at first took a backlog's hedges to 4.4% in a test that allows 3. So a streak must also last 4 s, and a spell that begins while jobs queue fades as before.

| three seeds, before and as kept | median | 99% | MB of keys a job |
|---|---|---|---|
| `backlog-128`, 95.5% busy in both | 28.5, 28.5 | 44.7, 44.7 | 87, 87 |
| `faults-128` | 5.2, 4.8 | 8.5, 8.3 | 104, 83 |
| `market-250` | 3.9, 3.9 | 6.8, 6.8 | 95, 94 |
| `cell-grown` | 3.5, 3.3 | 9.8, 8.3 | 19, 18 |
| `cell-sudden` | 3.4, 3.2 | 10.7, 10.4 | 28, 28 |
| `cell-cold` | 4.6, 4.4 | 28.5, **31.1** | 42, 43 |

## The cut

Two seeds, before these changes, and with a chunk's keys as three blobs.

| chunks of `payments` and `sha256` | 39, 63 | 39, 126 | 78, 126 | 78, 252 |
|---|---:|---:|---:|---:|
| 99% | 16.0 | 13.8 | 13.4 | 11.9 |
| within 10 s | 90.9% | 93.5% | 94.8% | 97.0% |
| MB of keys a job | 8 | 9 | 14 | 21 |

Halving the chunks of `sha256` alone gives most of the gain in the 99th percentile, for a sixth more requests. In one earlier run, with dearer steps, 156 chunks were slower than 78.

## What lost

All are switches in c2c3d12b, and were tried beside most of the changes above, on two to six seeds.

| | |
|---|---|
| Eight copies of each key while jobs share the fleet | It gains 0.4 s. But the simulator's test of churn then had 199 downloads a job, and allows 130. `--key-copies 8` is there for a store that can take it. Sixteen gained no more. |
| No budget for hedges while a quarter of the fleet is idle | It gains 0.3 s, which is within the noise. A fleet also looks idle when its leader or its store is overloaded. |
| No charge for a hedge's work, on top of that | 4% of requests are hedged in place of 1.7%, for nothing. |
| Hedge at once at a worker whose last answer was late; halve the shared slack; expect more of a late worker; let a worker hold several hedges | Nothing measurable. |
| Move a queued step to a worker that has only field work | 7% hedged, for nothing. |
| Count later turns as a worker's load | 0.2 s at most. |
| Count only a third of other jobs' load, since few of their steps coincide with ours | 1.4 s worse: all jobs crowd the near workers. |
| Always use the workers at 80 ms | The 99th percentile gains 0.7 s, and the median loses 0.3. |

We did not try interrupting an MSM for an earlier turn.

## A test that we took for noise

`a_clean_fleet_is_steady_and_hedges_little` compares the workers' time with that of one earlier job. It gave 1.035 against a limit of 1.03, and 0c1029b7 replaced its measure.
That was too quick. It passed again once [short replies](fewer-puts.md) were back in blobs, so its measure is as it was.
