# Reserved shares, targets and expected ends

**The problem.** No tenant could be promised a time. A job waits behind up to eight of its own size from each other tenant, so one backlog of full-size jobs on 128 workers adds about seven seconds.

Figures are from `cargo bench -p shardproof-scheduler -- targets`, a model in virtual time, with seed 0. Four tenants with a target of 10 s and shares of 0.15 send 0.3 full-size jobs a second, to 128 mixed and distant workers.
Another tenant keeps 60 in flight. A lone job takes 3.2 s there.

| | median | 99% | all jobs a second |
|---|---:|---:|---:|
| No fault, about 360 jobs | 5.6 s | 8.4 s | 1.09 |
| Every 4 s, one worker stands still for 10 s and one is replaced | 7.3 s | 10.3 s | 1.04 |

The backlog alone gives 1.09 jobs a second, so reservations cost no throughput. Under those faults the target is missed.

## The design

| question | choice | why not otherwise |
|---|---|---|
| Weights in the fair queue, or a class before it | A class, ordered by when each job is due | With weights, a job of a tenant with a tenth of the fleet takes ten times its lone time beside a backlog. Not built. |
| What pays for a share | Work that was really answered, and idle time | By the clock, a fleet at 85% of its nominal speed would give shares of 0.8 nearly everything. |
| When a job is promoted | Whenever the share covers it, even under way | Deciding once, at arrival, would give a tenant's own backlog only its first burst. |
| Who keeps the order of batches | Turns are swapped only within a class | Otherwise a cheap batch is paid for, and a dear one with a lower number takes its turn. |

## What went wrong

- **A promoted job gave back its whole place in the line.** So a flood ran each job in the line, had its last barrier promoted for almost nothing, and got the place again. It took 100% of the fleet, with a share of 0.6. Only the unused part is given back now.
- **Advances shut the line out.** With 30 s of a share of 0.6 in advance, patient tenants got nothing for 45 s, and at 0.8 it would have been two minutes. A shorter advance would miss targets under Poisson arrivals. So all advances together have a limit of their own.

## Tried for the faulty fleet

Each was a trial of a few lines, on about 180 jobs, so its 99% is its second slowest job. None met the target, and none was kept. All had two rules that were [taken out later](four-attacks.md), so they compare only with the first row.

| reserved jobs | median | 99% | hedged | keys for a job |
|---|---:|---:|---:|---:|
| Unchanged, on 360 jobs | 7.6 s | 11.9 s | 2.7% | 51 |
| choose their distance, as a lone job does | 6.9 s | 11.8 s | 4.7% | 74 |
| are charged for the step that a slow worker has begun | 7.2 s | 10.6 s | 3.2% | 62 |
| both | 6.7 s | 11.2 s | 4.6% | 73 |
| have no budget for hedges | 7.5 s | 10.8 s | 2.3% | 46 |

We later tried hedging every heavy step once half of the target had passed. The 99th percentile went from 10.8 s to 11.5, so that was not kept either.

A worker finishes the MSM that it has begun, so on a full fleet each heavy barrier waits for the slowest worker's step of another job. Interrupting that step is probably what would help most.

## Expected ends

They are worked out for all live jobs together, at most every half millisecond for each. A job's first estimate is 14 to 23% off at the median, in the benchmark's scenes of lone streams, backlogs and faults.
When 1,000 jobs arrived at once on a cold fleet it was over five times off, since a queue with no answers yet had almost no pace. The fleet's nominal speed now stands in for the first seconds, and that scene is 44% off.

## Stacked batches

The scenes `stacked-1000` and `stacked-faults` have the target's load: 64 tenants, 15 batches a second, and 1,000 mixed and distant workers of one core. A batch has 32 to 48 chunks of 0.36 s, as [measured](the-target.md).
Its chunks share four shards, all circuits share the bases, and slices are downloaded. The model has 100 ms between barriers, and no upload or liar.

| | median | 99% | busy | hedged | keys for a job |
|---|---:|---:|---:|---:|---:|
| No fault | 3.2 s | 4.2 s | 28% | 1.1% | 0.1 |
| Twice a second, one worker stands still and one is replaced | 3.7 s | 5.4 s | 29% | 1.2% | 1.4 |

So placement needs no change for them. Our first guess at their cost was 31 core-seconds in place of 14. The fleet was then 67% busy, and the 99th percentiles were 12.6 and 22 s.
