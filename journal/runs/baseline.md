# The baseline

The baseline, 0eb5191, is the first commit at which the service ran from end to end, with
arkworks' MSM and plain field code. Later versions are measured against it.

```
shardproof bench --kind random --gates 2^20 --workers 16 --clean-jobs 3 --scenario clean --jobs 3 --check-local
shardproof bench --kind random --gates 2^20 --workers 16 --clean-jobs 3 --scenario cheater --jobs 6
shardproof bench --kind random --gates 2^20 --workers 16 --clean-jobs 3 --scenario crash --jobs 5
```

One run each, on a 32-core AMD EPYC (Zen 5) that was **busy with other work**: its load average was
between 55 and 92. Clean jobs took from 5.7 to 22 s and the yardstick from 8.1 to 13.5 µs, so the
times say little. The counts and the bytes do not depend on load. The binary was built a few commits
before the tag, with the same prover, worker and coordinator.

| | clean | cheater | crash |
|---|---|---|---|
| proofs verified | 3 of 3, each the same bytes as one machine's | 6 of 6 | 5 of 5 |
| T | 12.6 s | 11.1 s | 6.5 s |
| latency p50, max | 12.6 s, 13.2 s | 9.4 s, 24.3 s | 7.8 s, 9.6 s |
| worker CPU a gate | 54.0 µs | 62.0 µs | 56.7 µs |
| in yardsticks | 4.0 | 7.5 | 7.0 |
| coordinator CPU a gate | 1.4 µs | 5.4 µs | 1.3 µs |
| peak of a worker | 319 MiB | 386 MiB | 297 MiB |
| peak of the coordinator | 550 MiB | 1,163 MiB | 563 MiB |
| faults | | 2 liars, both convicted: blame is exact | 5 kills, nobody convicted |
| most attempts | 1 | 2 | 1 |
| longest blame | | **2.48 s**, over the aim of 2 s | |
| repeated work | | 8.7% | 6.7%, within the aim of 10% |

The circuit was cut into 64 chunks. A clean job had 8 barriers and 26,216 bytes of replies a chunk,
and the proof 5,856 bytes.

The clean run's 4.0 yardsticks is an artefact: its yardstick was timed while the machine was at its
busiest. That is the weakness of timing the unit by the clock and the workers by their CPU time.
