# Earlier figures

This was the page on performance, up to 86b3402. Each figure names its commit, and none is from the present code: [those are here](../../docs/performance.md).

## Against Groth16

A circom user would otherwise run Groth16. `scripts/against-groth16` compares the CPU of one proof on the [five benchmark circuits](../../circuits/README.md).

- Groth16 is ark-groth16 0.6, built for the processor with its assembly, on one thread. It pays for proving alone.
- Shardproof pays for a whole job through the service with one worker: slicing, transfer, proving, combining and verifying.
- Neither pays for keys. Each has the circom flag that suits it, and both are divided by the constraints of the `--O1` file.

| µs of CPU a constraint | ark-groth16 | IFMA | of Groth16 | AVX2 | of Groth16 | our cost with the other flag |
|---|---:|---:|---:|---:|---:|---:|
| **one witness** | | | | | | |
| `payments` | 17.8 (`--O2`) | 8.1 (`--O1`) | 0.46 | 17.8 (`--O1`) | 1.00 | 1.22 |
| `curve` | 39.5 (`--O1`) | 9.6 (`--O1`) | 0.24 | 21.7 (`--O2`) | 0.55 | 1.03 |
| `sha256` | 10.9 (`--O1`) | 6.9 (`--O1`) | 0.63 | 15.9 (`--O1`) | 1.46 | 1.14 |
| `bigint` | 20.4 (`--O1`) | 5.7 (`--O1`) | 0.28 | 11.4 (`--O1`) | 0.56 | 1.51 |
| `poseidon` | 22.1 (`--O2`) | 7.9 (`--O1`) | 0.36 | 18.0 (`--O1`) | 0.81 | 1.44 |
| **eight witnesses in one proof**, for each | | | | | | |
| `payments` | 18.9 (`--O2`) | 2.6 (`--O1`) | 0.14 | 7.4 (`--O1`) | 0.39 | 1.65 |
| `curve` | 37.9 (`--O1`) | 4.1 (`--O1`) | 0.11 | 9.7 (`--O1`) | 0.26 | 1.05 |
| `sha256` | 10.8 (`--O1`) | 2.5 (`--O2`) | 0.23 | 4.7 (`--O1`) | 0.44 | 1.08 |
| `bigint` | 18.2 (`--O1`) | 2.0 (`--O1`) | 0.11 | 4.3 (`--O1`) | 0.23 | 1.83 |
| `poseidon` | 20.4 (`--O2`) | 3.4 (`--O1`) | 0.17 | 7.7 (`--O1`) | 0.38 | 1.35 |

The rows of one witness are medians of three alternating runs at b280edb, at a load of 40 to 60 on 32 cores, under the default setup. Those of eight (`--witnesses 8`) are **one run** each.
[results/against-groth16.jsonl](../../results/against-groth16.jsonl) has them all.

| aim, on every circuit | |
|---|---|
| IFMA, one witness: at most 0.7 of Groth16 | met |
| IFMA, eight witnesses: at most 0.4 | met |
| no AVX-512, eight witnesses: at most 1 | met |

With one witness and no AVX-512, Groth16 is cheaper on `sha256`, and level on `payments`.
Groth16's proofs are also zero-knowledge, and much cheaper to verify. [journal/against-groth16.md](../against-groth16.md) has the method's limits.

## Under attack

The [scenarios](../../docs/benchmark.md#scenarios) on 24 real workers, before and after the [scheduler](../../docs/scheduling.md) and blame were rewritten (new: 12dd2d4; its later fixes were not timed on real workers).
Each cell is **one run**, on an idle 32-core machine with the portable kernel, where T is 2.4 to 2.8 s.
**They are smaller than the targets ask:** 2^20 gates and 2 to 12 jobs, where the targets are for 2^22 and 20.

```
SHARDPROOF_KERNEL=portable scripts/figures NAME --seed 1 -- --gates 2^20 --warmups 1 --clean-jobs 3 --yardstick-runs 0 --jobs JOBS
```

| scenario | jobs | old: median, slowest | new: median, slowest | target for the slowest | |
|---|---:|---|---|---|---|
| `rejoin` | 3; 10 | no proof in 12 s, in any job | 1.38 T, 1.59 T | 3 T + 2 s | met |
| `staircase` | 12 | 1.35 T, 1.75 T | 1.17 T, 1.35 T | 3 T + 2 s | met |
| `understated` | 8 | 1.15 T, 1.25 T | 1.08 T, 1.14 T | 3 T + 2 s | met |
| `grab` | 8 | 1.96 T, 2.09 T; the leader spent 87% of a job's worker CPU | 1.73 T, 1.81 T; 10% | 2 T + 1 s; 15% | met |
| `spoilers` | 6 | 3.02 T, 3.10 T | 1.77 T, **3.53 T** | 4 T + 2 s; median 2.5 T | met |
| `sleepers` | 6 | 2.76 T, 2.90 T | 1.02 T, **3.64 T** | 6 T + 5 s | met |
| `clean` | 5 | T 2.72 s, 1.10 T | T 2.58 s, 1.12 T | 1.3 T | met |
| `straggler` | 4 | 1.05 T, 1.06 T | 1.03 T, 1.05 T | 1.5 T + 1 s | met |
| `rotating` | 3 | 1.49 T, 1.50 T | 1.50 T, 1.54 T | 2 T + 2 s | met |
| `churn` | 4 | 1.02 T, 1.16 T | 1.10 T, 1.20 T | 2 T + 1 s | met |
| `cheater` | 2 | 1.03 T, 1.04 T | 1.42 T, **1.92 T** | 2 T + 1 s | met |

- Old and new ran alternately in the last five rows. In the first six, the old runs were on another machine of the same kind, a quarter of an hour earlier.
- In the first three rows the new scheduler marked all eight attackers unresponsive and none faulty, and the last third of the jobs took 0.91 to 1.05 times as long as the first.
- The slowest job of `spoilers` and `sleepers` is worse than before. In `cheater` the old run's liar was convicted with no failed attempt, and the new one's cost an attempt; one lie each says little.
- **Hedging's 3% of a clean job's CPU is not shown.** 3.5% of a clean run's requests were hedges, against 1.2% before. Their CPU was not measured apart; the whole job's was 5% lower.
- **`market` was not measured** on real workers with the new scheduler. [results/attacks.jsonl](../../results/attacks.jsonl) has every run.

In the [fleet simulator](../../docs/benchmark.md#the-simulator-as-a-model), with 256 workers, 2^25 gates and 20 jobs, T is 2.1 s. **These are a model's figures**, and
it gives both schedulers the new blame. [results/fleet-simulator.jsonl](../../results/fleet-simulator.jsonl) has every scenario, on 24 workers too.

| scenario | old: median, slowest | new: median, slowest | |
|---|---|---|---|
| `rejoin` | no proof in 150 s | 2.4 s, 2.6 s; 6.5 s with a new leader in every job | met |
| `staircase` | 4.4 s, 38.9 s | 3.4 s, 3.7 s; it rises from 2.3 s in the first job, and then no further | met |
| `understated` | 2.9 s, 3.2 s | 2.4 s, 2.5 s | met |
| `grab` | 5.1 s, 5.5 s; it took 158 of 512 chunks | 4.3 s, 4.8 s; 15 chunks | met |
| `spoilers` | 13.9 s, 14.5 s | 4.8 s, 15.0 s | **missed**: 7 T, while colluders who were proven beforehand are used up |
| `sleepers` | 11.3 s, 14.5 s | 4.9 s, 15.0 s | met |
| `market`, 300 jobs: p99 over the ideal queue's | 1.88 | 1.84 | **missed**: the target is 1.5 |
| the same on 24 workers, on three seeds | 1.79, 1.92, 2.52 | 1.59, 1.73, 1.86 | **missed** |
| [the worst tactic found](../fleet-simulator.md#the-search), by a third that never lies | no proof in 40 s | slowest 11.0 s, by claiming a slow link and falling silent; 5.4 s in a new search at bb02e59, which mends that | met, after the fix |

## On one machine

`scripts/figures NAME` (last in adb0a20; `scripts/compare` has replaced it) runs each row, and `--list` shows its `bench` command. Each is **one run** on a 32-core AMD EPYC (Zen 5) with
AVX-512 IFMA, whose speed drifts by a fifth with its host's other guests. The 2^22 rows are of 44cb50c, and the rest of 56b307f, before the
[planner was rewritten](../market-tail.md). Other work ran beside the rows marked *busy*, and a little beside the rest.
[results/one-machine.jsonl](../../results/one-machine.jsonl) has these runs and the earlier and worse ones, with their seeds.
Every proof verified, blame was exact, and nobody was convicted where nobody lied.

| name | T | measured | target | |
|---|---:|---|---|---|
| **`random`, 2^22 gates, 24 workers, 10 jobs** | | slowest job | | |
| `clean` | 2.48 s | 2.97 s | 1.3 T | met |
| `straggler` | 2.56 s | 3.07 s | 1.5 T + 1 s | met |
| `rotating` | 2.53 s | 5.62 s | 2 T + 2 s | met |
| `churn` | 2.49 s | 2.85 s | 2 T + 1 s | met |
| `cheater` | 2.33 s | 3.24 s; blame 0.48 s | 2 T + 1 s; 2 s | met |
| `spoilers` | 2.45 s | 12.64 s; 4 attempts | 6 T + 5 s; 6 | met |
| `uneven` | 2.85 s | 0.90 of what the total speed allows (slowed workers leave the machine to the rest) | 1.3 | met |
| **`random`, 2^20 gates** | | | | |
| `market`, 300 jobs | | [below](#the-market) | p99 6 T + 2 s | **missed** in most runs |
| `spoilers-256`, *busy* | 0.62 s | 5 attempts | 6 | met |
| `clean-16`, *busy* | 0.88 s | equal to the one-machine proof | | met |
| `cheater-16`, *busy* | 0.85 s | blame 0.45 s | 2 s | met |
| `crash-16`, *busy* | 1.48 s | repeated work -3% (noise) | 10% | met |
| `failover-16`, *busy* | 3.09 s | slowest 4.93 s; repeated work 5% (earlier: T 1.58 s, 5.05 s, 3%) | T + 6 s; 10% | met |
| `thousand-2^16`, `thousand-2^20`, *busy* | 0.65, 1.48 s | slowest 1.46 and 2.12 s, with liars and kills | all verify | met |
| **worker CPU, 8 workers** | | | | |
| `cpu-random` | 1.24 s | 6.9 µs a gate, **1.29 times arkworks' MSM time for a point** | 1.25 | **missed** |
| `cpu-portable` | 4.54 s | 26.6 µs, 4.95 times | 5 | met |
| `cpu-bits` | 0.70 s | 3.6 µs, 0.66 times | 0.7 | met |
| `one-chunk` | 2.08 s | **165 MiB**, as one worker kept two chunks; 149 MiB and T 1.28 s once that was fixed (86f0bda) | 160 MiB | met after the fix |
| `cpu-2^24`, 32 workers | 6.18 s | 7.8 µs, 1.14 times that at 2^20 | 1.3 | met |
| **`rollup-2^25`**, 32 workers | 8.60 s | slowest 8.68 s; the coordinator peaks at 819 MiB | 15 s; 2 GiB | met |

- arkworks' MSM time for a point is measured on one thread, in the same run: about 5.4 µs here. It is noisy on a shared
  machine, and `cpu-random` gave 1.17 and 1.20 in busy runs with a slower one. The chunk function alone needs 0.8. The default cut
  of four 2^15-gate chunks a worker, which makes hedging cheap, explains part of the gap. The rest is not explained.
- A second `clean` run, which also saved its timelines, **missed**: T 2.03 s and a slowest job of 2.74 s, which is 1.35 T. It had 11 hedges in 5,760
  requests, all at the first step. Had each been computed twice, they would be 0.7% of its CPU, against a target of 5%.
- On one machine a `bits` circuit of 2^27 gates took 74 s and 1.1 GiB for `keygen`, and 86 s and 2.5 GiB for `prove --chunks 1024`.

### The market

`scripts/figures market --seed SEED`: 300 jobs of 2^20 gates on 24 workers, arriving at random at 60% of the capacity that the same
run measures without faults. These are all the full runs; two more were stopped at their start to free the machine. Every proof verified, and blame was exact.

| commit | seed | T | p50 | **p99** | target | slowest | p99 of the tenant who sends half | of the other seven | CPU a gate |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 86f0bda, the old planner | 586589 | 0.73 | 2.6 | **11.0** | 6.4 | 12.1 | 11.8 | 3.2 to 5.1 | 10.5 µs |
| 1726c91 | 11 | 0.87 | 3.5 | **9.0** | 7.2 | 11.7 | 9.9 | 5.6 to 8.0 | 10.3 µs |
| 1726c91 | 12 | 0.82 | 2.9 | **6.0, met** | 6.9 | 6.4 | 6.2 | 4.4 to 5.5 | 10.3 µs |
| 4f65067 | 11 | 0.71 | 2.6 | **7.2** | 6.3 | 8.8 | 7.4 | 4.7 to 7.2 | 9.0 µs |
| 4f65067; builds and tests began after capacity was measured | 13 | 0.70 | 3.9 | **11.5** | 6.2 | 11.9 | 11.7 | 8.2 to 10.6 | 10.1 µs |
| 44cb50c | 11 | 0.89 | 3.7 | **9.8** | 7.3 | 11.6 | 11.5 | 6.6 to 10.2 | 11.4 µs |

Times are in seconds. [The results](../../results/one-machine.jsonl) have each tenant's p50 and p99.

**The target is not met reliably.** The new planner raised the capacity without faults by a fifth (1.40 to 1.71 jobs a second, one short run each), and the load is a
share of that, so the later rows also carry more jobs. The cause of the miss is queueing. Every job brings a straggler and the loss of a
tenth of the fleet, so a burst of jobs is a burst of faults, and the fleet then finishes 12 to 24% fewer jobs than its capacity. At that rate seed 11's longest
burst alone makes a queue of 4 to 6 s in any order, and a job that shares the fleet takes about 3 s more. The old and new planners were not run alternately, and one seed differs by
2.6 s between the last two commits; we cannot tell how much of that is the machine. Small tenants now share the wait, [by design](../market-tail.md#who-waits-out-a-burst).

## Where a gate's time goes

`cargo bench -p shardproof-prover` takes one chunk from the middle of a 2^20-gate circuit through a whole
job, on one thread. Figures are **nanoseconds a gate**, the least of five runs at 773f2a4, on a 32-core AMD
EPYC (Zen 5) that was busy with other work: runs differ by a quarter, and at worst by much more.
arkworks' MSM time for a point there was about 5,000.

| chunks of 2^17 | rollup | random | bits | rollup, portable | random, portable |
|---|---:|---:|---:|---:|---:|
| load: unpack the slice, derive, check every gate | 43 | 72 | 41 | 38 | 435 |
| wires: three MSMs | 1,469 | 1,729 | 110 | 5,937 | 6,800 |
| helper: the inverses and one MSM | 670 | 686 | 695 | 2,970 | 3,008 |
| sum-check: five grids and the table | 628 | 802 | 678 | 2,858 | 4,292 |
| open: mixing, and MSMs of every size from half the chunk down | 855 | 810 | 817 | 3,233 | 3,497 |
| **a job** | **3,667** | **4,099** | **2,339** | **15,036** | **18,032** |
| the same in chunks of 2^14 (two runs) | 3,952; 5,045 | 4,475; 5,286 | 2,898; 3,099 | | |
| MiB held between steps | 36 | 64 | 36 | 36 | 64 |

The steps that commit are four fifths of a job. `bits` pays almost nothing for its wires, but `h` and the
opening have full-size scalars whatever the witness, and they set the floor.

| outside a job's steps, chunks of 2^17 | rollup | random | bits |
|---|---:|---:|---:|
| decoding a shard and a basis, once for each worker | 70 | 115 | 95 |
| slicing, in the client or the coordinator | 29 | 99 | 29 |
| taking over at the last grid, from the slice alone | 193 | 356 | 190 |
| localization's three checks on one chunk alone (8 ms of pairings, which blame [shares among chunks](../blame-at-scale.md)) | 136 | 172 | 162 |
| bytes a gate in the shard | 24 | 194 | 24 |
| bytes a gate in the slice | 0.031 | 38 | 0.005 |

A chunk of 2^17 replies with 30,665 bytes over 9 barriers. Combining takes 1.5 ms a proof for 8 chunks,
12 ms for 256 and 44 ms for 1,024, on one thread. A worker process that proves one `random` chunk of 2^17
peaks at 91 MiB (`shardproof-lab bench --gates 2^17 --chunk-size 2^17 --workers 1`). One that has been given
other chunks as well keeps their decoded keys only [if they keep coming back](../lean-workers.md), up to its `--memory-size`.

[journal/fast-chunks.md](../fast-chunks.md) has the way here, and [kernels.md](../../docs/kernels.md) the arithmetic.

## Against the baseline

The baseline, 0eb5191, is the first commit at which the service ran from end to end, with arkworks'
MSM and plain field code. **It already had hedging and several rounds a message**, so this comparison
does not show what those two are worth.

### The last code

The baseline and 44cb50c ran in turn, three times each, with a new seed for each pair. Each cell is the median and the range.
[results/baseline-last.jsonl](../../results/baseline-last.jsonl) has every run, and every proof verified.

```
scripts/figures NAME... --binary BASELINE --binary target/release/shardproof-lab --repeats 3 -- OPTIONS
```

On the 32-core machine with IFMA, with `--gates 2^21 --warmups 1 --clean-jobs 1 --jobs 2`. That is **half the size and a fifth of the jobs** of the
table above, for lack of time; one clean pair at 2^22 took 14.0 and 2.16 s. The test suite ran on two of the cores during the first half.

| 24 workers | T, s: baseline | 44cb50c | slowest job, s: baseline | 44cb50c |
|---|---:|---:|---:|---:|
| `clean` | 7.48 (6.60 to 7.79) | 1.27 (1.06 to 1.48) | 7.54 (6.84 to 7.93) | 1.30 (1.09 to 1.59) |
| `straggler` | 6.73 (6.50 to 7.28) | 1.17 (1.14 to 1.19) | 7.97 (7.96 to 8.46) | 1.41 (1.40 to 1.67) |
| `rotating` | 6.43 (6.32 to 7.38) | 1.17 (1.13 to 1.26) | 9.68 (8.74 to 10.05) | 2.80 (2.50 to 2.83) |
| `churn` | 6.84 (6.78 to 7.76) | 1.10 (1.09 to 1.18) | 7.23 (7.05 to 7.39) | 1.28 (1.27 to 1.34) |
| `cheater` | 6.67 (6.36 to 7.20) | 1.19 (1.04 to 1.31) | 7.07 (6.73 to 10.72) | 1.30 (1.08 to 1.91) |
| `spoilers` | 7.31 (6.75 to 7.38) | 1.18 (1.18 to 1.23) | 19.93 (19.88 to 22.40) | 5.16 (4.88 to 7.55) |

The same machine, with `--warmups 1 --jobs 1`:

| | T, s: baseline | 44cb50c | worker CPU a gate, µs: baseline | 44cb50c | peak of a worker, MiB: baseline | 44cb50c |
|---|---:|---:|---:|---:|---:|---:|
| `cpu-random` | 8.97 (8.14 to 9.07) | 1.36 (1.18 to 1.47) | 54.6 (53.6 to 55.6) | 7.7 (7.5 to 8.1) | 300 (281 to 322) | 92 (90 to 94) |
| `cpu-bits` | 5.01 (4.92 to 5.04) | 0.69 (0.58 to 0.69) | 31.2 (30.1 to 31.4) | 3.8 (3.7 to 4.0) | 258 (250 to 265) | 53 (52 to 54) |
| `one-chunk` | 12.43 (11.97 to 17.20) | 1.24 (1.20 to 1.29) | 55.2 (55.2 to 57.3) | 6.8 (6.7 to 6.9) | 359 (316 to 379) | 110 (106 to 117) |

In multiples of arkworks' MSM time for a point, each timed once, 44cb50c took 0.95, 0.70, 1.09 for `random` (target 1.25) and 0.45, 0.46, 0.45 for `bits` (0.7).
**That flatters it**: those times were 7.1 to 11.7 µs, where the best of three is usually 5.4. By that one, `random` is 1.4 and misses, and `bits` is 0.7.

On another 32-core machine that ran nothing else and has **no IFMA**, with `--warmups 1 --jobs 1`. The third run of `cpu-2^24` at 44cb50c was stopped for lack of time.

| | T, s: baseline | 44cb50c | worker CPU a gate, µs: baseline | 44cb50c | peak of a worker, MiB: baseline | 44cb50c |
|---|---:|---:|---:|---:|---:|---:|
| `cpu-2^24` | 39.68 (36.75 to 40.10) | 23.74 (23.13 to 24.34) | 59.3 (52.1 to 59.6) | 32.6 (31.1 to 34.0) | 1390 (1370 to 1426) | 368 (366 to 369) |
| `rollup-2^25` | 62.34 (60.88 to 69.89) | 34.63 (34.18 to 35.74) | 50.8 (50.6 to 57.1) | 28.0 (27.6 to 28.7) | 1680 (1622 to 1687) | 465 (462 to 510) |

`market`, `uneven` and the thousand-process runs were not compared.

### Earlier, at 7c7d031

The baseline and 7c7d031 ran in turn, three times each, with a new seed for each pair of runs, on a 32-core virtual
machine that ran nothing else. Its AMD EPYC (family 25, model 1) has **no AVX-512 IFMA, so these are figures
of the portable kernel**. arkworks' MSM time for a point was 6.7 to 7.1 µs.

```
shardproof-lab bench --gates 2^20 --warmups 1 --jobs 3 --seed SEED --workers 8 --kind random|bits
shardproof-lab bench --gates 2^20 --warmups 1 --jobs 3 --seed SEED --workers 16 --kind random \
    --yardstick-runs 0 --clean-jobs 2 --scenario straggler|cheater|crash
```

Each cell is the median of the three runs, and their range. [results/baseline.jsonl](../../results/baseline.jsonl)
has every run. All 90 timed proofs verified, and the one liar of each `cheater` run was convicted, and nobody else.

| | baseline | 7c7d031 | ratio |
|---|---:|---:|---:|
| **random, clean, 8 workers** | | | |
| T, s | 8.04 (7.80 to 8.06) | 4.32 (4.08 to 5.31) | 0.54 |
| worker CPU a gate, µs | 52.0 (51.3 to 52.1) | 29.3 (28.1 to 31.5) | 0.56 |
| over arkworks' MSM time for a point | 7.59 (7.57 to 7.61) | 4.31 (4.11 to 4.67) | 0.57 |
| peak of a worker, MiB | 323 (315 to 325) | 92 (91 to 115) | 0.28 |
| peak of the coordinator, MiB | 774 (755 to 789) | 742 (698 to 754) | 0.96 |
| **bits, clean, 8 workers** | | | |
| T, s | 4.75 (4.53 to 5.17) | 2.63 (2.49 to 2.79) | 0.55 |
| worker CPU a gate, µs | 29.5 (27.8 to 29.5) | 16.1 (15.3 to 16.9) | 0.55 |
| over arkworks' MSM time for a point | 4.28 (4.08 to 4.30) | 2.31 (2.20 to 2.37) | 0.54 |
| peak of a worker, MiB | 336 (308 to 373) | 70 (69 to 80) | 0.21 |
| peak of the coordinator, MiB | 406 (393 to 406) | 295 (293 to 298) | 0.73 |
| **random, straggler, 16 workers** | | | |
| T, s | 5.06 (5.06 to 5.09) | 3.42 (3.32 to 3.53) | 0.68 |
| p50, s | 5.51 (5.43 to 5.75) | 3.62 (3.58 to 3.63) | 0.66 |
| slowest job, s | 5.69 (5.50 to 6.26) | 3.82 (3.67 to 3.86) | 0.67 |
| slowest job over T | 1.13 (1.08 to 1.24) | 1.11 (1.08 to 1.13) | |
| repeated work, % | 5.2 (-4.3 to 9.3) | 0.2 (-4.4 to 4.3) | |
| **random, cheater, 16 workers** | | | |
| T, s | 5.18 (4.91 to 5.45) | 3.57 (3.14 to 3.58) | 0.69 |
| p50, s | 5.35 (5.17 to 5.79) | 3.33 (3.03 to 3.54) | 0.62 |
| slowest job, s | 7.77 (5.37 to 9.19) | 5.53 (3.66 to 5.89) | 0.71 |
| slowest job over T | 1.50 (1.09 to 1.69) | 1.55 (1.16 to 1.65) | |
| repeated work, % | 9.4 (2.5 to 18.5) | 9.2 (-1.8 to 19.8) | |
| blame, s | 0.65 (0.57 to 0.69) | 0.33 (0.23 to 0.34) | 0.51 |
| **random, crash, 16 workers** | | | |
| T, s | 5.03 (4.81 to 5.21) | 3.37 (2.98 to 3.38) | 0.67 |
| p50, s | 5.55 (5.01 to 5.57) | 3.31 (3.29 to 3.48) | 0.60 |
| slowest job, s | 5.73 (5.24 to 6.04) | 3.61 (3.36 to 3.78) | 0.63 |
| slowest job over T | 1.14 (1.09 to 1.16) | 1.12 (1.07 to 1.13) | |
| repeated work, % | 0.8 (-0.7 to 1.2) | 0.2 (-4.5 to 3.6) | |

A clean job takes a little over half the time and CPU, and a worker about a quarter of the memory.
The price of a fault as a multiple of T has not measurably changed, nor has repeated work: the ranges overlap.
With three jobs a run and T from two, those rows are coarse. Repeated work is a difference of two
measurements, which noise can make negative.

## On separate machines

Three coordinators, three machines for etcd and Garage, and the client had 8 cores each, and each worker
had one. All were virtual machines that reported the same AMD EPYC (family 26, model 2) with AVX-512 IFMA,
though their speeds may differ by up to a factor of two and vary between runs. **Traffic went through tunnels that use the machines' own
cores**: plain TCP from the client carried 105 MB/s to a coordinator and 236 MB/s to a store.

The work is `rollup`, 2^25 gates in chunks of 2^16, unless a row says otherwise. A circuit has one cut, so most other
cuts were made of one or two gates fewer. A job is timed from the witness's
first byte until the client has the proof, which it then verifies. The client slices, so a 1 GiB witness travels as about 1 MB.
**That is this circuit's luck**: the slices of `random` are 38 bytes a gate, and were not tried here.
Numbers name the records in [results/separate-machines](../../results/separate-machines), which have every job, the
commit and the flags. Each is one run. [benchmark.md](../../docs/benchmark.md#on-separate-machines) says how to repeat them.

There were two clusters. The first ran the old planner, and the second the [new one](../leader-cost.md) on slower machines.
**Compare times only within a cluster.**

### The first cluster, up to 56b307f

| run | workers | work | target | measured | |
|---|---:|---|---|---|---|
| 04, 12 | 256 | clean | median 10 s | **1.84 s** and **1.71 s**; 1.30 and 1.24 s from acknowledgement to proof | met |
| 13 | 256 | clean, the plain `.wtns` uploaded | median 10 s | **11.1 s**; 1.17 s from acknowledgement to proof | **missed**: the upload runs at the link's 105 MB/s |
| 05 | 256 | 32 jobs of `market`, the leader killed in one | slowest 25 s; blame 3 s; CPU 1.3 times clean | **5.5 s** (4.9 s with the kill); 1.9 s; 1.08 times | met |
| 06 | 256 | 16 jobs of `market`, 80 ms round trips, 100 Mbit/s | slowest 45 s | **10.1 s**; median 6.7 s | met |
| 08 | 256 | 8 tenants, each every 90 s, for three periods of `market` | no queue | slowest **4.8 s**, with 11 s between arrivals | met |
| 09 | 256 | a backlog of 10, `market` | | drained in **13.1 s**, 4.3 s of it the one client's slicing | |
| 07 | 64 | 12 jobs of `market` | slowest 45 s | **7.4 s**; median 4.0 s | met |
| 18 | 866 | clean | median no worse than on 256 | **1.58 s** | met, on 873 machines |
| 19 | 866 | clean, in chunks of 2^15 | the same | **1.86 s** | **missed**; the default cut has since become that of run 18 |
| 20 | 866 | 12 jobs of `market`, chunks of 2^15 | all verify | all; slowest 5.0 s; blame 1.3 s | met, on 873 machines |
| 21, 22 | 1,000 | 2^20 in chunks of 2^10, forced over all: clean, and 12 jobs of `market` | all verify | all; clean 1.22 s; slowest 5.2 s | met, on 873 machines |
| 23 | 1,000 | clean, chunks of 2^15, forced over all | | 2.00 s | |

All 228 timed proofs of the 23 runs verified. Each of the 27 convicts had logged a lie, and every spoiler was convicted.
The most anonymous memory sampled in a coordinator was 549 MiB, with registration (27 s) and blame; the kernel's
high-water mark, which misses nothing, reached 1,252 MiB once.

- **1,000 machines were not reached.** Only 873 started in time, so the 1,000 workers of runs 21 to 23 shared 866
  machines. From run 15 on there were two coordinators: the third had lost its tunnels to most machines.
- In `market` on 64 and 256 workers, every third worker had a third of the speed. On larger fleets none was slowed, and
  up to three shared each straggler's or liar's part.
- The faults on 64 and 256 workers were measured at 7c7d031, and the larger fleets at 56b307f.

### The second cluster, with the new planner

These machines shared their hosts with other work. The same clean job cost a worker 5.1 to 5.4 µs a gate with either planner, where it had cost 3.3.
So the old planner (eb42b6a) ran here too, as a control. The rest is 1726c91 unless a row says otherwise; the scheduler's fixes after 4f65067 were not run on separate machines.

| run | workers | work | target | measured | old planner | |
|---|---:|---|---|---|---|---|
| 24, 25 | 256 | clean | median 10 s | **2.78 s** and **2.50 s**; 2.16 and 1.95 s from acknowledgement to proof | 2.56 s (26) | met |
| 27 | 256 | 32 jobs of `market`, the leader killed in one | slowest 25 s; blame 3 s; CPU 1.3 times clean | **8.1 s** (7.0 s with the kill); 2.8 s; 1.07 times; median 4.3 s | | met |
| 38 | 256 | the same at 4f65067, while the stores stalled | the same | **13.3 s** (10.8 s with the kill); 1.9 s; 1.14 times; median 6.6 s | | met |
| 39 | 256 | 10 jobs of `market`, while the stores stalled | | slowest 8.2 s; median 6.0 s | | |
| 29 | 256 | 16 jobs of `market`, 80 ms round trips, 100 Mbit/s | slowest 45 s | **15.3 s**; median 8.4 s; blame 3.1 s | | met |
| 28 | 256 | a backlog of 10, `market` | | drained in **23.2 s**; median 16.3 s | 19.7 s; 13.7 s (36) | |
| 37 | 256 | the same at 4f65067; nobody happened to lie | | drained in **18.6 s**; median 16.1 s | | |
| 30 | 1,000 on 256 machines | clean | | 3.30 s | | |
| 31 | the same | 12 jobs of `market` | all verify | all; slowest 8.9 s; blame 1.7 s | | met, on 263 machines |
| 32, 33 | the same | 2^20 in chunks of 2^10, forced over all: clean, and 12 jobs of `market` | all verify | all; clean 1.60 s; slowest 4.0 s | | met, on 263 machines |
| 34 | the same | clean, chunks of 2^15, forced over all | | 3.66 s | 3.95 s (35) | |

All 195 timed proofs of the 16 runs verified. Each of the 26 convicts had logged a lie, and every spoiler was convicted.
The most anonymous memory sampled in a coordinator was 548 MiB.

- **1,000 machines were not reached here either.** They came one every 2.2 s, and that many would have overrun our budget. The 1,000
  workers were processes, about four to a one-core machine. They give the leader the sessions and requests of 1,000 machines, but say nothing of how fast those would be.
- The new planner made no clean job measurably faster, and the median job of a backlog was slower with it.
- One coordinator's machine was slow: a fixed task took it 2.8 s, and the others 1.1 and 0.7 s. It led runs 24, 25, 28 and 29, and 27 after the kill,
  when the median went from 3.5 to 4.4 s. Runs 34 and 35 had the same leader. Runs 37 to 39 had two coordinators.
- In runs 38 and 39 many writes to the stores took half a second. [The cause is not certain](../scale.md#a-second-cluster-and-a-control).
- The 64 workers and the 8 paced tenants were not run again.

![Every timed job of every run](../latencies.svg)

### Where a job's time goes

![The parts of a clean job](../phases.svg)

| milliseconds, medians | 256 workers (12) | 866 workers (18) | 1,000 workers, 1,024 chunks (23) | 256 workers (25) | 1,000 on 256 machines (30) | and 1,024 chunks (34) | and the old planner (35) |
|---|---:|---:|---:|---:|---:|---:|---:|
| cluster, planner | first, old | first, old | first, old | second, new | second, new | second, new | second, old |
| upload and wires, which overlap | 583 | 508 | 537 | 851 | 1,101 | 1,177 | 1,292 |
| helper | 184 | 139 | 159 | 287 | 397 | 436 | 412 |
| sum-check, six barriers | 288 | 347 | 525 | 403 | 578 | 714 | 766 |
| opening | 216 | 147 | 139 | 349 | 522 | 432 | 448 |
| the leader, between barriers: adding up, and the journal | 355 | 303 | 491 | 494 | 487 | 677 | 699 |
| before the first request, and after the last answer | 102 | 122 | 159 | 133 | 148 | 239 | 193 |
| **a job** | **1,708** | **1,583** | **1,997** | **2,504** | **3,298** | **3,664** | **3,950** |
| the leader's core was busy, for each job with the pause after it | 204 | 436 | 653 | 221 | 335 | 640 | 1,245 |
| the leader's CPU on all threads, likewise | 1,026 | 1,653 | 2,323 | 1,721 | 2,627 | 4,093 | 4,390 |

Our limit for the leader's core is **a fifth of a job** at 1,000 workers, beyond which the load was to be spread over relays.
Here its idle load, for heartbeats and housekeeping, is taken out of the pauses:

| 1,000 workers | idle load, of a core | the core's time a job | share of that job | share of run 23's 2.0 s |
|---|---:|---:|---:|---:|
| first cluster, old planner, 1,024 chunks forced over all (23) | 9% | 0.56 s | 28% | 28% |
| second cluster, old planner, the same (35) | 6.3% | 1.17 s | 30% | 59% |
| second cluster, **new planner**, the same (34) | 2.9% | 0.60 s | **16%** | **30%** |
| second cluster, **new planner**, the default cut (30) | 1.5% | 0.32 s | **10%** | **16%** |

On the same machines the new planner **halves the core's time**. With the default cut, where a job uses about 380 of the workers, it is under a fifth by either measure. For the forced cut
**that is not shown**: workers that share machines make the job longer, which flatters the 16%, and the 30% sets a slower leader against a faster cluster's job.
The control's 30% is close to the first cluster's 28%, which suggests that 16% is the nearer figure. The leader's CPU on all threads hardly fell.

**Relays are not built**: the core's time went to planning, [which they would not take away](../leader-cost.md).
On the first cluster one leader carried 8 tenants many times over, but from about 500 workers on a 2^25-gate job got no faster.

### A sizing model

For `G` gates in `C` chunks of `c`, `W` workers, `B` barriers, and `R` bytes of replies a chunk:

```
load = 2 + 1.1 C / W                                chunks on the busiest worker
T = max(14 ns G + 1.5 µs c,  1.5 µs c load)         the client's slicing, overlapped with the wires
  + 2.1 µs c load                                   helper, sum-check and opening
  + B (25 ms + round trip) + 0.1 s                  a durable write a barrier; verifying and publishing
  + C (40 µs (B - 1) + 11 ns R)                     the leader: each request, and each byte of the journal
```

The workers' constants are those of [a gate's time](#where-a-gates-time-goes). The rest were fitted by hand to
runs 07, 10, 12 and 14 to 16. `scripts/plot-runs` prints the model beside every run.

| run | 07 | 12 | 10 | 16 | 15 | 14 | *18* | *19* | *23* | *21* | *06* |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| workers | 64 | 256 | 256 | 608 | 608 | 256 | 866 | 866 | 1,000 | 1,000 | 256 |
| chunks | 512 | 512 | 1,024 | 512 | 1,024 | 1,024 | 512 | 1,024 | 1,024 | 1,024 | 512 |
| clean median, s | 3.60 | 1.71 | 1.87 | 1.51 | 1.74 | 0.91 | 1.58 | 1.86 | 2.00 | 1.22 | 4.00 |
| model, s | 3.78 | 1.76 | 1.83 | 1.59 | 1.65 | 0.71 | 1.55 | 1.61 | 1.60 | 0.70 | 2.60 |

The runs in italics played no part in the fit, and the model is **too hopeful** on them: by up to 0.5 s on the largest fleets,
where a request costs the leader more than on small ones, and by 1.4 s on slow links (06). It leaves out the fetching of keys and slices.

It was not fitted again for the second cluster, and **does not carry over to other machines as it stands**. With `W` counting machines:

| run | 24 | 25 | 26 | 27 | 29 | 30 | 34 | 32 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| clean median, s | 2.78 | 2.50 | 2.56 | 2.96 | 6.36 | 3.30 | 3.66 | 1.60 |
| model, s | 1.76 | 1.76 | 1.76 | 1.85 | 2.57 | 1.76 | 1.83 | 0.71 |

A gate cost about 1.55 times as much CPU there. Multiplied by that, the model is within a tenth of runs 24 to 27, and still
too hopeful where workers share a core or links are slow.

**2^28 gates were not run.** In 2,048 chunks the model gives 8.6 s on 256 workers, 6.8 s on 1,000 and 6.2 s on
10,000; take those as lower bounds. The limit is the client: 3.8 s to slice on 8 cores, or 80 s to upload a plain 8 GiB at 105 MB/s. Next
is the leader, at 1.6 s. Blame reads every chunk on the leader alone, so its 1 to 2 s would become 8 to 16 s. Each
coordinator needs a 32 GiB setup, and the store 22 GiB for each copy of the keys.

**10,000 workers were not run**, and would not make one job faster: beyond about 500 chunks, each one costs
the leader (0.5 ms) more than it saves the workers. They could only prove more jobs at once, and one leader limits that.
With the new planner its idle load is 0.7% of a core at 256 workers, and 1.5 to 2.9% at 1,000 with two to four circuits kept warm. In proportion
that is up to 30% at 10,000, where the old planner's would have nearly filled the core. At 1,000 the core could carry about three jobs a second
in the default cut, and a job's cost to it still grows with the fleet. `--max-workers` is 2,048 by default.
So 10,000 workers, enough for several times as many jobs, would need tenants divided among several leaders.

## Full-size runs before the quintic layout

The circuit is [`payments`](../../circuits/README.md), at 33 million gates. There are 128 workers of two cores and mixed speed, 20 to 180 ms away, and three coordinators on etcd and Garage.
All tenants share one machine of eight cores. Times run from a batch's first byte until its proof is fetched. Every proof verified.

| | measured | aim | |
|---|---|---|---|
| One witness, no faults | 4.2 to 4.5 s | 4 s | **missed** |
| About the same work as eight witnesses | 2.9 s, and 6.9 s before that for circom to make them | 4 s | met |
| Ten at once: the first proof | 5.0 to 5.3 s, or 1.1 to 1.2 clean jobs | 1.5 clean jobs | met |
| Ten at once: the last proof | 17.2 to 17.6 s | 18 s | met |
| Ten at once: the fleet's use | 35% | 70% | **missed** |
| One witness, while another circuit's keys are written to the store | 4.5 to 11.5 s | | |
| † One witness, run in turn with the design before this one | 4.1 to 4.3 s, against 7.2 to 9.9 s | | |
| † 300 jobs under `market`, one every 4 s, with the leader killed twice and a store member once | median 6.9 s, 90% within 10.8 s, **99% within 18.0 s** | 99% within 10 s | **missed** |
| † A third answer later and later | slowest 6.3 s | 14.7 s | met |
| † A fifth collude, with verified work at first (7 jobs) | median 12.9 s, slowest 25.2 s | median 10 s | **missed** |
| † A third collude, all with verified work | slowest 27.4 s, in 11 attempts | 30 s | met |
| † Blame for one liar | 0.2 to 0.8 s, and once 1.8 s | 1 s | met in 22 of 23 |
| † 2^28 gates as eight witnesses, with stragglers and a liar | 16.6 to 19.6 s; no worker or coordinator above 0.9 GiB | 30 s, 4 GiB | met |

† Measured before workers had [two lanes](../two-lanes.md), and not repeated. The slowest 15% of workers were then slowed by waiting. In the other rows they use no AVX-512.

![Where the time went](../results/1-full-size.svg)

In the runs marked †, a clean job spent 0.55 s before its first request, 1.2 s in the first barrier while the tenant slices, 2.1 s in the other nine, 0.15 s between them, and 0.2 s on publishing.
In `market` each job also replaces a tenth of the fleet. Most of its slowest jobs came in two bursts, one of eight jobs in six seconds and one that met a liar and the leader's death.
[Results](../results.md#attacks-on-one-machine) has a dozen more attacks, on a smaller fleet. The fleet's use counts CPU, and includes a backlog's filling and draining. One tenant machine slices only 1.3 jobs a second, and no run had several.

## What did the fixes cost?

The full-size figures above are from before [the fixes to 5b42e6e](../README.md#bugs), and the [changelog of that time](../changes-to-80150ee.md) lists what each of those costs.

These are from real processes on one machine of 32 cores, with the embedded stores and the imitated internet. The two commits ran in turn, three times each. A run's figure is the median of its ten jobs.

| median (range) | 5b42e6e | 61c72ef | `shardproof-lab bench --kind random --gates 2^20 --workers 24 --jobs 10 --yardstick-runs 0` |
|---|---|---|---|
| No faults | 4.15 s (3.88 to 4.25) | 4.38 s (3.92 to 4.48) | `--scenario clean` |
| A liar in two jobs of ten | 3.92 s (3.80 to 4.05) | 3.92 s (3.81 to 4.22) | `--scenario cheater --clean-jobs 3` |
| Each job there that took a second attempt | 6.41 s (6.27 to 7.31) | 6.48 s (5.67 to 7.48) | |
| The upload, in all six runs | 0.62 s (0.62 to 0.64) | 0.65 s (0.64 to 0.66) | |

Three runs cannot tell the 5.5% of the first row from noise: the two slow runs also waited longest for the host's CPUs. CPU for each gate is unchanged.
**That comparison left out etcd and S3,** where the fixes cost most: in 61c72ef each barrier waits for a mark in the bucket, which adds about 0.6 s a job in the model, and all slices pass through the leader.

These are from before that wait, and from [the simulator's model](../../docs/benchmark.md#the-simulator-as-a-model)
of 2^25 gates on 128 workers, and not from real processes. b301047 was a step on the way to 1d2e3f7, and is not in the history.

| | 5b42e6e | b301047 | `shardproof-lab simulate-fleet` |
|---|---|---|---|
| No faults, the median of ten jobs | 3.23 s | 3.33 s | `--scenario clean --jobs 10` |
| A third collude, all with verified work | 26 s | 30.3 s | as in the lab's `timed.rs` |

## The manual's table for one witness of 2^25 gates

These are the latest runs at full size, made with [`bench --join --kind payments --gates 2^25`](../../docs/benchmark.md#on-separate-machines). They are older than 80150ee, and so older than the quintic layout and the wait for a mark at each barrier. Rows marked † are from 880fe85 and a016ee2, and the others from e342fde.

The fleet was 128 rented two-core workers of mixed speed, 20 to 180 ms away, with three coordinators on etcd and Garage. All tenants shared eight cores. Times run from a batch's first byte until its proof is fetched. Every proof verified.

| | measured | target |
|---|---|---|
| One witness, no faults | 4.2 to 4.5 s | 4 s, **missed** |
| About the same work as eight witnesses | 2.9 s | 4 s |
| Ten at once: the first proof, and the last | 5.0 to 5.3 s, and 17.2 to 17.6 s | 1.5 clean jobs, and 18 s |
| Ten at once: the fleet's use | 35% | 70%, **missed** |
| † 300 jobs of `--scenario market --rate 0.25`, with the leader killed twice | median 6.9 s, 99% within 18.0 s | 99% within 10 s, **missed** |
| † A fifth of the fleet collude | median 12.9 s, slowest 25.2 s | median 10 s, **missed** |
| † A third collude, all with verified work | slowest 27.4 s | 30 s |
| † Blame for one liar | 0.2 to 0.8 s, and 1.8 s once in 23 | 1 s |
| † 2^28 gates as eight witnesses, with stragglers and a liar | 16.6 to 19.6 s, and 0.9 GiB a process | 30 s, and 4 GiB |

## 0f6f0f0c against 80150ee and 0eb5191

Each earlier commit ran in turn with the prover of 0f6f0f0c, three times, on 32 cores of an AMD Zen 3. 0eb5191 is the first version, and ran its own `shardproof bench`. Every proof verified.

```
shardproof-lab bench --binaries DIR --kind payments --gates 2^21 --workers 24 --network loopback --warmups 1 --clean-jobs 3 --jobs 3
```

| median (range) | 80150ee | 0f6f0f0c | 0eb5191, with `--kind random --gates 2^20` | 0f6f0f0c |
|---|---|---|---|---|
| A job, in seconds | 2.64 (2.57 to 2.64) | 0.88 (0.82 to 0.89) | 4.19 (4.04 to 4.36) | 1.63 (1.54 to 1.76) |
| The limit, with all workers always busy | 1.57 | 0.34 | 2.93 | 0.99 |
| The workers' core-seconds | 37.7 (36.1 to 37.8) | 8.1 (8.0 to 8.1) | 70.4 (70.4 to 74.5) | 23.6 (22.1 to 24.9) |
| A worker's peak MiB | 58 (53 to 76) | 21 (17 to 22) | 149 (149 to 156) | 42 (39 to 48) |
| The coordinator's peak MiB | 464 (439 to 466) | **731** (728 to 753) | 573 (569 to 577) | 543 (530 to 544) |
| A proof's bytes | 6,112 | **7,456** | 5,856 | 5,856 |

[The journal](against-80150ee.md) has an earlier comparison with etcd, Garage, the imitated internet and a backlog.

## One cell, on separate machines

These are single runs of a4579d1, on 256 such cores. [The journal](baseline-fleet.md) has the method.

| `bench --join`, with `--kind payments` | result | aim |
|---|---|---|
| `--gates 2^25 --row-by-row`, one job at a time | **3.9 s**, of which the workers need 0.7 | 3 s |
| The same with `--scenario market --rate 0.55`, and a killed leader | median **6.7 s**, slowest **15.9 s** | 4.5 s, 8 s |
| `--gates 2^30 --witnesses 512`, with a liar and a straggler | 37 s, of which slicing takes 19 | 90 s |

## One leader

Jobs of 256 tiny chunks show the leader's own cost. These are three runs each of 15ad5f0, on 32 cores. 80150ee made 12.5 proofs a second with 64 workers, and 5.2 with 1,000, on another such machine and with a process for each worker.

```
shardproof-lab bench --kind random --network loopback --gates 2^11 --chunk-size 8 --tenants 12 --zipf 1 \
    --warmups 1 --clean-jobs 1 --in-flight 12 --jobs 72 --workers 1000 --hive 63    # or --workers 64 --hive 4
```

| workers | proofs a second | the core thread, for a job |
|---:|---|---|
| 64 | 11.9 to 12.8 | 69 to 77 ms |
| 1,000 | 9.6 and 11.1, and 4.8 on a starved host | 76 to 163 ms |

At five such jobs a second on etcd and Garage, [the median wait between barriers](../garage-transactions.md) was 59 to 127 ms. After a killed leader, proofs came again within 3.8 s.
