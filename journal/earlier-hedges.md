# Earlier hedges on a fleet with idle workers

**The problem.** In the model's `late-stalled`, one job took 8.38 s, some 40 s after the stall. Its test allows 8.

**We first blamed [probation](cold-fleet.md),** since the job took under 6 s with less of it. That only changed the draws. The job's timeline shows no stranger at the end of a slow barrier. Three barriers took 1.5 to 1.9 s each, waiting for hedges.

A late worker is expected to take as long again as it is past its deadline. A hedge waits until that exceeds the best offer, which includes a charge for its work. So the last step, which takes about 0.4 s, was hedged 0.73 s after its deadline, and 1.16 s after it was asked. The offer had not changed meanwhile, and the tenant had no unpaid hedge.

**Lateness now counts twice** while several jobs share over 32 workers, some are idle, and the tenant has under 16 unpaid hedges. It counts only beyond the slack, so a delay that all share gains no weight.

These are the last 100 jobs of `late-stalled`, in seconds, over seeds 0 to 9.

| | mean | the slowest, on average | the slowest, at worst |
|---|---:|---:|---:|
| before | 4.58 | 6.56 | 8.38 |
| probation only while strangers outnumber the proven | 4.60 | 6.32 | 7.14 |
| **lateness counts twice** | **4.46** | **6.05** | 7.43 |

The mean fell in all ten seeds, and the slowest job in eight. Less probation lowered the mean in four.
Counting lateness four times gave a slowest job of 5.56 s on average over seeds 0 to 3, for 5.90. We took the smaller step, since real hosts are late more often than the model's, and neither has run on them.

## What it costs

| | before | after |
|---|---|---|
| `taped-1000`, seed 0: median and 99%, s | 5.53, 7.36 | 5.32, 6.90 |
| The same: requests hedged | 1.50% | 1.40% |
| `late-workers`, seed 0: requests hedged, and the leader's units a job | 3.11%, 8,249 | 3.04%, 7,945 |
| `late-stalled`, seeds 0 to 3: 99% of the 50 s after the stall, s | 17.3, 17.7, 17.5, 15.6 | 19.8, 17.7, 18.5, 16.2 |
| A cold fleet, seeds 0 to 2: batches over 10 s, of about 390, in fresh, young and old | 21, 4, 14 | 23, 3, 15 |

So the jobs that a stall catches may end about a second later. We did not trace that.
The cold scenes were written again from their description, so they differ a little from [that page's](cold-fleet.md), where fresh and young had 169 and 84 before its fix.
