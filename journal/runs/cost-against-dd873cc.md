# What the fixes since dd873cc cost

Each bug's page gives its own cost in room, availability or format. This page has their joint cost in speed.

We ran dd873cc and 81d0d53 in turn, three times each, on an idle machine with 32 AMD EPYC cores. Every proof verified.

```sh
bench="shardproof-lab bench --network loopback --yardstick-runs 0 --coordinators 1 --gates 2^19 --workers 24 --warmups 1 --clean-jobs 1"
$bench --jobs 7
$bench --jobs 12 --backlog
$bench --jobs 5 --slicing coordinator
```

| figure | dd873cc | 81d0d53 | change of the median |
|---|---|---|---|
| median latency of a clean job, s | 0.879, 0.850, 0.966 | 1.006, 0.913, 0.925 | +5.3% |
| proofs a second in a backlog | 1.791, 1.855, 1.793 | 1.741, 1.727, 1.788 | −2.9% |
| the coordinator's CPU for a clean job, µs a gate | 0.864, 0.907, 0.956 | 1.035, 1.008, 1.003 | +11.1% |
| the same, if it slices the witness | 1.747, 1.724, 1.690 | 1.759, 1.881, 1.888 | +9.1% |
| the coordinator's peak memory in a backlog, MiB | 328, 342, 346 | 333, 349, 344 | +0.7% |

The changes in latency and memory are within the spread of dd873cc's own runs. The coordinator's CPU was higher in every run, and the rate lower. An earlier pair of runs, with b730366, gave +5.2% for that CPU and −3.6% for the rate.
We guess that [the second copy of a witness](../bugs/witness-has-one-copy.md) causes most of it, but did not time it alone. Nothing was measured on etcd and S3, or under faults.

## Again, with c22217b

We ran the first two commands in the same way. The rate here is the backlog's proofs over its whole time.

| figure | dd873cc | c22217b | change of the median |
|---|---|---|---|
| median latency of a clean job, s | 0.957, 0.997, 0.986 | 1.066, 0.949, 0.944 | −3.7% |
| proofs a second in a backlog | 1.640, 1.658, 1.690 | 1.682, 1.587, 1.726 | +1.5% |

Both changes are within the spread of the runs.
