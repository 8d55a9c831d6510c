# Why one liar more than doubled a job, and what mended it

**The problem.** A spoiled job usually took 1.8 to 1.9 times a clean one, T, but the slowest took over 2 T. Any change to the order of events moved the timed tests across their limits.

## The trace

We printed every request and reply of the simulator, with its worker's true speed and distance. In each slow job, a few homes were last at nearly every barrier, in both attempts.

| job | who set the pace | why |
|---|---|---|
| Full size, 7.21 s | One worker at 0.18 of full speed | Its slowness had been forgiven, so it got a chunk. It was timed again at once, but kept the chunk, since it was then seldom late. |
| Small, 2.38 s for 2.09 | A worker with ten chunks, for a share of eight | A missing worker's chunks went to the few who had their keys. |
| Small, 4.36 s | Workers 80 ms away | The choice of distance was a close call, and was never made again. |

## The changes

- **Retests.** Slowness fades ten times more slowly. A slow worker is timed on a copy instead, which nobody waits for.
- **Chains.** If a chunk's holders are full, one passes another chunk on, and so on, until somebody has room.
- **Rebalancing.** When a barrier opens, shares are worked out again, and chunks leave crowded homes if that pays for rebuilding them. A chunk with nowhere to go has its keys prefetched elsewhere.
- **Less noise.** A barrier waits for the most overrated worker. So speed is the median of 25 steps in place of nine, and a lone job's shares have no slack. The cost is that a change of speed takes longer to show.

This is the slowest of 20 small jobs with false wires, as a multiple of T, for seeds 1 to 4:

| | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| The earlier scheduler | 2.17 | 2.16 | 1.91 | 1.97 |
| Retests, chains and rebalancing | 1.95 | 1.98 | 1.93 | 1.97 |
| And no slack | 1.82 | 1.96 | 1.88 | 1.89 |
| **And 25 steps (chosen)** | 1.89 | 1.86 | 1.86 | 1.85 |
| That, without chains in the first layout | 1.95 | 1.86 | 1.93 | 1.95 |
| without retests | 1.91 | 1.86 | 1.86 | 1.90 |
| without rebalancing | 1.87 | 1.88 | 1.87 | 1.88 |
| without its prefetching | 1.89 | 1.86 | 1.86 | 1.85 |

These are also the test's seeds. Seeds 101 to 103, which we had not looked at, gave 1.82 to 1.99 for small jobs and 1.86 to 1.91 at full size. Once the noise is down, rebalancing adds nothing to small jobs, and its prefetching was never shown to gain anything. At full size, with seeds 0 and 1:

| slowest of ten jobs | chosen | without rebalancing | without retests |
|---|---|---|---|
| One liar, in T | 1.82, 1.86 | 1.88, 1.89 | 1.85, 1.86 |
| A new leader in each | 5.3, 5.5 s | 5.1, 5.1 s | |
| That, beside a worker who claims every chunk | 8.8, 8.0 s | 8.3, 9.7 s | |

The last row is the target that the event-driven scheduler had missed. Without rebalancing, seed 1 still misses its limit of 9.5 s. A new leader has timed nobody, so slow workers get too many chunks, and the traces show them last at barrier after barrier. We did not trace 9a994f2's own slow job.

## What failed

- **Our first rebalancing counted a run's own chunks as other load,** so chunks swung back and forth at each barrier. Jobs under a new leader took up to 9.6 s.
- **Timing workers on light steps,** so that a new leader learns sooner, was tried while that bug was there, and dropped. It has had no fair trial.
- **Preferring the wider plan in a close call** made rebalancing undo the first layout. It is gone.
- **Asking for a suspect's wires during blame** was not built. It would save 0.1 to 0.3 s.
- **A colluding third** still holds a job for 30.2 to 31.9 s with seed 0, against a target of 30. About 15 s of that is the leader's blame: 7 s after the second attempt, and a second after each later one. Placement alone cannot give that test a margin.
