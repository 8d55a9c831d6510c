# What the fixes since dd873cc cost

Each bug's page gives its own cost in room, availability or format. This page has their joint cost in speed.

We ran dd873cc and b730366 in turn, three times each, on an idle machine with 32 AMD EPYC cores. Every proof verified.

```sh
bench="shardproof-lab bench --network loopback --yardstick-runs 0 --coordinators 1 --gates 2^19 --workers 24 --warmups 1 --clean-jobs 1"
$bench --jobs 7
$bench --jobs 12 --backlog
```

| figure | dd873cc | b730366 | change of the median |
|---|---|---|---|
| median latency of a clean job, s | 0.900, 0.938, 0.980 | 0.986, 0.982, 0.980 | +4.7% |
| proofs a second in a backlog | 1.760, 1.770, 1.659 | 1.697, 1.679, 1.768 | −3.6% |
| the coordinator's CPU for a clean job, µs a gate | 0.921, 1.000, 0.997 | 1.011, 1.084, 1.049 | +5.2% |
| the coordinator's peak memory in a backlog, MiB | 328, 334, 343 | 336, 335, 333 | +0.5% |

Each change is smaller than the spread of dd873cc's own runs. Only the coordinator's CPU was higher in every run.
We guess that [the second copy of a witness](bugs/witness-has-one-copy.md) causes that, but did not time it alone. Nothing was measured on etcd and S3, or under faults.
