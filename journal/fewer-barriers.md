# Fewer barriers lost

**The problem.** A chunk of 2^17 plain rows passes nine barriers, and half of them take a worker almost no time. Each still costs a round trip to the farthest worker, and a write to the bucket.

**What can go.** `wires`, `helper` and `open` each need a challenge that depends on all answers before them. Only the rounds can be regrouped, and the proof's bytes do not depend on that.
A grid of `k` rounds has `5^k` values, and evaluates the constraints `(5/2)^k` times for each row that is left. The table may have 32 rows. So one barrier less needs either a wider first grid or grids of four rounds.

**The trial.** `Schedule::few_barriers` returned these widths, with no other change. They ran side by side on 32 quiet cores, three times, on the embedded stores and the imitated internet.

```
shardproof-lab bench --kind rollup --gates 2^20 --chunk-size 2^17 --workers 10 --in-flight 1 --jobs 4
```

| widths | barriers | median job, s | workers' CPU, µs a gate | bytes of replies a chunk |
|---|---:|---|---|---:|
| **1, 2, 3, 3, 3 (kept)** | 9 | 5.21, 4.49, 5.00 | 15.4, 13.2, 15.1 | 30,665 |
| 2, 3, 4, 4 | 8 | 5.36, 5.03, 5.27 | 16.1, 15.0, 16.2 | 55,272 |
| 4, 4, 4 | 7 | no run ended within our limit of 50 s | | |

Eight barriers were slower in every run, by 3 to 12%, and their replies are 1.8 times as large. The slowest worker spends more on the wider first grid than a round trip takes.
The embedded stores understate a barrier by about 40 ms, which would not turn any of the three.

**Not tried.** This machine has no AVX-512 IFMA. With it, and with distant workers, eight barriers might win by about 0.1 s for a lone job. Quintic rows have a higher degree, so their grids grow faster still, and cannot have four rounds.
A schedule is recorded with its run, so a leader could choose a wide one only while the fleet is idle.

## A spoiled job

We also meant to let a spoiled job go first, and changed nothing. It keeps its turn and its admission through blame, so it is already ahead of every job of its size that came later.
Its next attempt asks again only for the convict's chunks at barriers whose challenge stands. All later barriers have new challenges, so no answer to them can be kept.
