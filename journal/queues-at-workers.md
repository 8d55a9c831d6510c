# Why requests queue while workers idle

**Problem.** On the taped market a job spent 2.2 s over its limit inside barriers, [mostly in workers' queues](where-the-time-goes.md#what-now-stands-in-the-way), with the fleet two fifths busy.

## The idle workers are the far ones

In [the model](late-leader.md#reproducing-it), the median worker at 20 ms was 78% busy, at 80 ms 37%, and at 180 ms idle. A worker at 80 ms costs a job 0.7 s over twelve barriers, so placement rightly queues about that long at the near ones. And a barrier waits for the worst of 39 queues.

What the last reply of each barrier had spent, in ms a job, in `taped-1000` before any change:

| | asked late, as a hedge | round trips | queue | computing |
|---|---:|---:|---:|---:|
| `wires` | 157 | 27 | 501 | 319 |
| ten light barriers | 135 | 318 | **794** | 486 |
| `open` | 97 | 25 | 413 | 333 |

The light steps need 150 ms. They took twice as long beside an MSM, and so did each light step ahead of them.

## What was kept

Means of seeds 0 to 2 of `taped-1000`, in seconds. The 99th percentile is of about 390 jobs.

| | median | 99% | `wires` | light | `open` | hedged |
|---|---:|---:|---:|---:|---:|---:|
| Before | 5.34 | 7.00 | 1.00 | 1.77 | 0.85 | 1.7% |
| **All changes** | **4.82** | **6.38** | 0.75 | 1.47 | 0.86 | 1.2% |
| Without the pause | 5.03 | 6.93 | 0.72 | 1.69 | 0.88 | 1.2% |
| Without detours | 5.02 | 6.75 | 0.96 | 1.45 | 0.85 | 1.6% |
| With 12 holders considered for each chunk, and not 32 | 4.83 | 6.38 | 0.76 | 1.47 | 0.87 | 1.3% |

- **The pause.** An MSM waits at its next checkpoint while field work runs. [We had left that out](two-lanes.md#a-step-that-has-begun) because the prover could not stop, and the brake has since made it easy. The MSM may hold a lock that the field work needs, so a pause ends after 0.2 s. Pausing for other tenants' later turns too gained about 0.1 s more, but would let them starve an earlier job.
- **Detours.** Homes are chosen when a job's first slices arrive. A first step whose home is busy by the time that it is sent goes to a free holder.
- **More holders** only halved the keys that a job downloaded, from 2.1 MB to 1.2.

The taped workers imitate the pause. The simulator and the model's older scenes still share the core. **It has not been timed on real workers.** With many threads, a light step that uses few of them now leaves the others idle.

## What gained nothing

Most are of `taped-333` with four to six seeds, where like builds differ by 0.1 s. The first three are single runs.

| | |
|---|---|
| Fixed crews of 39 workers at one site, so that a job meets one other job's steps and not forty | 4.9 to 5.4 s for 5.5, which detours and more weight on load also gave. They downloaded 30 to 50 MB of keys a job, since stragglers keep breaking a crew. |
| An earlier turn's `open` pauses a later `wires` | `open` gains 0.1 s, and `wires` loses 0.2. |
| More copies of a chunk's keys whenever its holders are busy | Nothing, for 40 to 120 MB a job. |
| A detour for `open` too | Rebuilding the chunk costs what the queue did. |
| Foretelling other runs' `open`, and keeping first steps out of its way | 0.15 s worse. |
| A detour that ignores a worker's other runs | `wires` gains, and the light barriers lose 0.2 s. |
| Always using the workers at 80 ms; weighting load by 1.5 to 3; counting later turns as load; another price on distance | Within the noise, or worse. |
| Late at 1.2 times the expected time, and not 1.4; no budget for hedges; no charge for a hedge's work | Within the noise. We concluded that a straggler was hedged about as early as it can be seen, [wrongly](earlier-hedges.md). |

Our first guess was that keys were too scarce. With three chunks' keys on every worker the median was the same.

## Rules taken out in turn

Only `taped-333` was run, so none was deleted. The median was 4.74 s with all.

| without | median |
|---|---:|
| the slack in quotas | 4.77 |
| keeping a chunk with its last worker | 4.78 |
| wishes for keys | 4.90 |
| seven tenths of a miss's penalty, in the layout | 4.90 |
| moving queued requests to idle workers, in single runs | 0.3 s more |

## The queue today

The next job is let in when the fleet has memory for it, and under 150 ms of work in hand. That mark rises to 1.5 s while jobs wait beside idle workers. A request counts for 0.75 s at most, and a job that stands still beside an idle fleet counts for nothing.
A tenant has at most 32 jobs and 8,192 chunks under way, and its lowest batch is let in early. Beyond 32 jobs in all, more are let in only while the leader keeps up.

The leader is *full* while calls wait over 10 ms for its core thread, and that thread is 95% busy or the process uses 90% of its cores. The number of jobs under way then falls by an eighth each second, to no fewer than 32, and the earliest turns get the places. That holds for a tenant's lowest batch too.

A worker does field work and stacked helpers before other MSMs, and otherwise serves the earliest turn first. An MSM that has begun pauses for up to 0.2 s for each such step, and for other tenants' later turns [only so long in all](around-the-msms.md#the-workers-queue). At each barrier a job can also wait for one request that has begun, which [the price](../docs/chunks.md#the-price) bounds. When a job ends, its requests stop at once.
