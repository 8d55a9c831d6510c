# 90b147a against 80150ee, through the service

**The problem.** The quintic layout, the shorter barriers and the new scheduler had each been measured alone, on a busy machine or in a model. Nothing showed what a tenant gains from them together.

Two comparisons ran on 2027-01-08, each on a fresh machine: 32 cores of an AMD EPYC without AVX-512 IFMA, and 128 GiB. The builds ran in turn, 80150ee first, with random seeds and the service's default options.
The newer build's lab drove both through their own commands, and verified every proof. The command was `shardproof-lab bench --binaries DIR --kind payments --gates 2^22 --workers 24 --coordinators 3 --clean-jobs 3 --backlog --jobs 6`. No change was switched off by itself, so these runs do not divide the gain among them.

**A mistake.** The first comparison included [the event-driven scheduler](../event-driven-scheduler.md), which we expected to keep. It was taken out while the comparison ran.
That build is called *events* below. It is 9a994f2 without some fixes to blame, calculators and pay notes. The second comparison, of the product, had time only for a shorter backlog.

## `payments`

Both sides had the same R1CS, of 2,461,040 constraints. 80150ee makes 4,108,930 rows of it in 63 chunks, and the others 629,184 in 77. All have nine barriers. CPU is in core-seconds a job.

A backlog of 6, after three clean jobs:

| seed | build | clean job, s | its workers' CPU | backlog, s | first proof, s | workers' CPU | coordinators' CPU | hedged | fleet's use | peak MiB: worker, coordinator |
|---|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 640751047 | 80150ee | 7.15 | 69.0 | 26.3 | 10.8 | 77.8 | 1.47 | 12.7% | 74% | 272, 615 |
| | 90b147a | 2.99 | 17.5 | 9.3 | 4.3 | 19.6 | 0.96 | 6.4% | 53% | 88, 860 |
| 640751048 | 80150ee | 7.42 | 74.1 | 31.4 | 10.9 | 86.2 | 1.84 | 14.0% | 69% | 335, 589 |
| | 90b147a | 2.99 | 17.4 | 9.2 | 4.6 | 19.5 | 0.95 | 7.0% | 53% | 84, 845 |
| 640751049 | 80150ee | 7.67 | 73.4 | 26.0 | 9.9 | 74.1 | 1.40 | 12.0% | 71% | 263, 593 |
| | 90b147a | 2.83 | 15.6 | 9.1 | 4.4 | 18.0 | 0.83 | 7.6% | 50% | 92, 877 |

80150ee's second run waited 25 s in all for the host's CPUs, and the others 1 to 3 s.

A backlog of 16, after five clean jobs:

| seed | build | clean job, s | its workers' CPU | backlog, s | first proof, s | workers' CPU | coordinators' CPU | hedged | fleet's use | peak MiB: worker, coordinator |
|---|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 963815386 | 80150ee | 7.27 | 70.4 | 72.3 | 10.5 | 82.3 | 1.62 | 15.3% | 76% | 388, 606 |
| | events | 2.85 | 16.4 | 22.2 | 5.1 | 20.6 | 0.93 | 8.5% | 62% | 113, 865 |
| 963815387 | 80150ee | 7.59 | 76.4 | 62.0 | 10.4 | 70.5 | 1.34 | 12.8% | 76% | 414, 638 |
| | events | 3.10 | 17.7 | 20.1 | 5.0 | 19.2 | 0.86 | 8.2% | 64% | 122, 878 |
| 963815388 | 80150ee | 7.09 | 68.1 | 64.9 | 11.3 | 74.1 | 1.40 | 12.4% | 76% | 347, 614 |
| | events | 3.11 | 18.5 | 21.4 | 5.5 | 20.7 | 0.96 | 7.0% | 64% | 102, 837 |

Both builds' first runs, and the last of *events*, waited about 60 s for the host's CPUs, and the others under 10 s. Those waits include the parts below.

## Jobs of 256 tiny chunks

Each cell has the runs with seeds 963815386 to 963815388. The run of 90b147a was on the second machine, with seed 640751049. Time ran out during its run with 64 workers.

| workers | build | jobs a second | the leader's core thread, ms a job | hedged, % |
|---:|---|---|---|---|
| 64 | 80150ee | 10.6, 12.5, 12.8 | 82, 70, 68 | 4.0, 4.0, 2.8 |
| | events | 10.4, 13.0, 11.4 | 83, 67, 75 | 1.0, 0.6, 0.9 |
| 1,000 | 80150ee | 4.2, 5.7, 5.2 | 212, 160, 173 | 6.8, 3.1, 5.1 |
| | events | 10.5, 10.2, 10.2 | 77, 80, 81 | 1.7, 1.5, 1.3 |
| | 90b147a | 5.0 | 183 | 7.4 |

## Small jobs beside a registration

[Two earlier runs](../inputs-from-standbys.md#key-generation-still-slows-running-jobs) each had one job of 10 s. We repeated their conditions, with the same three seeds as above. Everything ran under `taskset -c 0-2`:

```
shardproof generate --kind random --gates 2^14 --seed $SEED --batches 250 --out small
shardproof generate --kind random --gates 2^22 --seed $((SEED + 1)) --out large
shardproof up --dir cluster --workers 4 --gates 2^22
shardproof register --circuit small/circuit
shardproof submit --circuit $ID --batch $N --witness small/$N.wtns --wait   # timed, one after another
shardproof register --no-shards --circuit large/circuit                     # beside them, after the 20th
```

| seconds | 80150ee | events |
|---|---|---|
| median job, alone | 0.26, 0.26, 0.26 | 0.24, 0.23, 0.23 |
| median job, beside the registration | 0.58, 0.57, 0.55 | 0.50, 0.51, 0.50 |
| slowest job there | 0.80, 0.75, 0.72 | 0.61, 0.67, 0.87 |
| the registration | 35.5, 36.6, 35.1 | 35.1, 36.6, 37.0 |
| slowest `fsync` of a probe on that disk | 0.02, 0.08, 0.07 | 0.02, 0.01, 0.08 |

Neither build stalled, in 197 and 224 jobs. The runs that did had a busy disk, and generated keys at a low priority, which the product does not. Either may have been the cause. 90b147a was not run, but has the registration code of *events*.

## Surprises

- **The new scheduler helps only the large fleet.** It doubles the rate with 1,000 workers, and shows no gain with 64, or in a clean job of `payments`. Even with it the core thread is busy for 81 to 87% of the time, so something that does not grow with the fleet costs about 75 ms a job. It was not profiled.
- **80150ee made 5.2 tiny jobs a second on 1,000 workers, where an earlier script had measured 1.7.** That script had equal tenants, the other commitment scheme, and a fleet that grew from 64. We did not find which of those matters. A figure from here must not be set against the 1.7.
- **A backlog of `payments` still has 6 to 9% of its requests hedged,** under either scheduler and with no fault. In every backlog of 16, all 24 honest workers had by then been marked unresponsive for lateness at least once.
- **The fleet's use fell** from 71% to 53%: the work fell to a quarter, and the time only to 0.35.
- **A coordinator's peak memory rose by 45%.** The peak covers the whole run, registration included, and we did not trace it.
