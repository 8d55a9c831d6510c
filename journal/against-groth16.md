# Real circuits, and Groth16 beside them

**The problem.** Every figure of ours was for a gate of a circuit that we had generated. A user has constraints, not gates, and would otherwise run Groth16.
A first comparison with hand-made circom circuits showed losses that the generators had hidden. So the benchmark needed such circuits, and the comparison had to be repeatable.

## Large circuits

circom takes about 15 s for the 246,000 constraints of four payments, and its WebAssembly build has 4 GiB. It was not tried at 2^25 gates.

| | |
|---|---|
| copy the converted gates | The converter would never see a large file, and the copying would change with every layout. |
| copy the R1CS, with every copy's inputs public | Hundreds of public inputs, which no rollup has and the contract would pay for. |
| copy the R1CS, with the first copy's inputs and a serial number public (**kept**) | Any number of statements from a pool of eight witnesses. |

Only the last was built. Slices are named by their run, so a witness that comes again saves nobody any work. The copies have no wires between them,
so they **flatter anything that depends on locality** beyond one copy, which is about three chunks of the largest default size.

A user's own circuit is not given a serial number, since it would then be another circuit. It needs a witness for each job, and the run fails when they are used up.

## What each side pays for

`shardproof prove` cuts shards and decodes points each time, which is loading keys, and a harness on the prover's internals would leave out what the service adds.
So our side is a warm job of `bench`, worker and coordinator together. That errs against us by the service's few percent, and by the coordinator's idle time.
The client's share is not counted: it only sends the file.

Groth16 is a workspace of its own (`peers/groth16`). In ours, cargo would turn its `parallel` and `asm` features on for the server too, and without them it would be a straw man.
Its time steps with the power of two above the number of constraints: `sha256` just fits under 2^17, and `bigint` is just over. We did not choose sizes either way.

## The first figures

With three-wire gates, one witness, and the machine at a load of about 40 on 32 cores. The kernels are those of `6c9a9f7`.

| µs of CPU a constraint | ark-groth16 | IFMA | of Groth16 | AVX2 | of Groth16 | our cost with the other flag |
|---|---:|---:|---:|---:|---:|---:|
| `payments` | 18.9 (`--O2`) | 9.8 (`--O1`) | 0.52 | 22.6 (`--O1`) | 1.20 | 2.33 |
| `curve` | 39.4 (`--O2`) | 16.8 (`--O1`) | 0.43 | 36.9 (`--O1`) | 0.94 | 1.03 |
| `sha256` | 10.6 (`--O1`) | 14.7 (`--O1`) | 1.39 | 32.7 (`--O1`) | 3.08 | 1.04 |
| `bigint` | 19.0 (`--O1`) | 16.1 (`--O1`) | 0.85 | 35.6 (`--O1`) | 1.87 | 1.45 |
| `poseidon` | 22.3 (`--O2`) | 9.7 (`--O1`) | 0.43 | 21.2 (`--O1`) | 0.95 | 2.82 |

Groth16 pays almost nothing for a bit, while each of our gates pays for a full-size helper and opening, and a constraint of `sha256` is over three gates.
A user who compiles with `--O2`, as Groth16 wants, pays us up to 2.8 times as much.

## With rows of six cells, and several witnesses

The same script, on a merge of [the wider layout](r1cs-layouts.md) and [several witnesses](several-witnesses.md) made minutes before both were on the main branch. The load fell from 77 to 33 meanwhile,
yet Groth16's times moved by at most 8% from the first table's. The figures are in [performance.md](runs/earlier-figures.md#against-groth16).
With IFMA and one witness, `sha256` went from 1.39 of Groth16 to 0.92, `bigint` from 0.85 to 0.59, and `curve` from 0.43 to 0.30. The worst price of `--O2` fell from 2.8 times to 1.5.

Against the old binary, by the CPU seconds of `prove` on one thread with `--O1`, which on both sides includes loading keys; medians of three alternating runs:

| | b28f2c6, IFMA | now | ratio | b28f2c6, portable | now, AVX2 | ratio |
|---|---:|---:|---:|---:|---:|---:|
| `payments` | 2.91 | 3.26 | 1.12 | 9.34 | 6.77 | 0.73 |
| `curve` | 1.40 | 0.90 | 0.64 | 4.49 | 1.86 | 0.41 |
| `sha256` | 2.44 | 1.56 | 0.64 | 7.95 | 3.08 | 0.39 |
| `bigint` | 3.06 | 2.19 | 0.72 | 9.42 | 4.54 | 0.48 |
| `poseidon` | 1.18 | 1.30 | 1.10 | 3.68 | 2.71 | 0.74 |

Without AVX-512 the aim of 0.75 is met, twice narrowly. With IFMA the aim was at most 1.05, and **`payments` and `poseidon` miss it**.
Before the relation became data, `payments` measured 1.01 in the same way. The cause was not looked for.

## Where the service's CPU goes

A `random` gate had cost 8.3 µs through the service and 5.9 in the chunk function. For 2^20 gates on eight workers, at the same load:

| µs a gate | chunk function, best of five | workers, mean over five jobs; three runs | ratio of medians |
|---|---:|---:|---:|
| chunks of 2^15, the default for this fleet | 6.86 | 7.35, 8.02, 7.96 | 1.16 |
| the same without hedging | 6.86 | 8.15, 7.38, 8.11 | 1.18 |
| chunks of 2^17, without hedging | 6.22 | 6.58, 6.38, 6.75 | 1.06 |

So the gap compared two sizes of chunk: the smaller costs a tenth more in the chunk function itself. The coordinator adds 0.2 to 0.4 µs.
We expected to find the rest in the worker's shell, and did not. In a profile of the timed jobs its network thread has 1.7%, and the operating system 1.9% of all threads.
Hedging is lost in the noise. What remains is the same arithmetic running slower, partly because a mean is compared with a best. Whether taking turns among four chunks also
costs cache misses is not known, as this machine has no counters. Nothing in the worker was changed. The cut is the lever, and it is still fixed when a circuit is registered.

## Every aim, at 778be38

`scripts/against-groth16 --witnesses 1 --witnesses 8 --earlier DIR`, with the five circuits running side by side. Medians of three runs in turn, all in
[results/against-groth16.jsonl](../results/against-groth16.jsonl). b28f2c6 now goes through the service too, and each side has its better flag and its default chunks.

With IFMA, on Zen 5 at a load of 50 to 190 on 32 cores. One side's runs differ by up to 27%.

| µs of CPU a constraint | ark-groth16 | one witness | of Groth16 | of b28f2c6 | the worker alone | each of eight | of Groth16 | our cost with the other flag |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| `payments` | 20.1 (`--O2`) | 9.0 (`--O1`) | 0.45 | 1.04 | 0.98 | 3.4 | 0.17 | 1.28 |
| `curve` | 42.4 (`--O2`) | 10.9 (`--O2`) | 0.26 | 0.76 | 0.71 | 5.0 | 0.12 | 1.07 |
| `sha256` | 11.3 (`--O2`) | 8.0 (`--O2`) | 0.71 | 0.63 | 0.56 | 2.6 | 0.23 | 1.05 |
| `bigint` | 20.9 (`--O1`) | 5.9 (`--O1`) | 0.28 | 0.43 | 0.38 | 2.5 | 0.12 | 1.70 |
| `poseidon` | 23.7 (`--O2`) | 8.8 (`--O1`) | 0.37 | 0.99 | 0.95 | 4.0 | 0.17 | 1.38 |

On Zen 3, which has no AVX-512, and which ran nothing else. b28f2c6 has its portable kernel there.

| µs of CPU a constraint | ark-groth16 | one witness | of Groth16 | of b28f2c6 | the worker alone | each of eight | of Groth16 | our cost with the other flag |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| `payments` | 19.7 (`--O2`) | 28.3 (`--O1`) | 1.44 | 0.62 | 0.61 | 11.8 | 0.60 | 1.14 |
| `curve` | 41.1 (`--O2`) | 33.1 (`--O1`) | 0.81 | 0.47 | 0.45 | 14.1 | 0.34 | 1.02 |
| `sha256` | 12.0 (`--O2`) | 22.7 (`--O1`) | 1.90 | 0.36 | 0.34 | 7.0 | 0.59 | 1.09 |
| `bigint` | 19.1 (`--O1`) | 18.6 (`--O1`) | 0.97 | 0.25 | 0.23 | 6.1 | 0.32 | 1.51 |
| `poseidon` | 23.8 (`--O2`) | 26.0 (`--O1`) | 1.09 | 0.67 | 0.65 | 12.1 | 0.51 | 1.55 |

| aim | |
|---|---|
| IFMA, one witness: at most 0.7 of Groth16 | **Missed on `sha256`, at 0.71.** It was 0.63 at b280edb, so this is within the noise. |
| IFMA, one witness: at most 1.05 of b28f2c6 | Met, on `payments` by less than the noise. |
| IFMA, eight witnesses: at most 0.4 | Met, at 0.23 or less. |
| no AVX-512, eight witnesses: at most 1 | Met, at 0.60 or less. |
| no AVX-512, one witness: at most 0.75 of b28f2c6 | Met, at 0.67 or less. |
| a gate through the service: at most 1.15 of the chunk function | Met by the medians below, and **not by every run**. |
| 20 million constraints: at most 750,000 gas | Met: 672,993. |

**AVX2 does worse on a real machine without AVX-512** than it did with AVX-512 turned off on Zen 5. With one witness it costs 0.8 to 1.9 of Groth16, where we had published 0.5 to 1.5.
Groth16 takes about as long on both machines, and we take 3.5 times as long as with IFMA, not 2.2.

These circuits are so small that the default cuts most of them into chunks of 2^13. In chunks of 2^16 the worker takes 0.61 s for `sha256`, against 0.80 to 0.86, though at a lower load.

| µs a `random` gate, 2^20 gates | chunk function, best of five | eight workers, mean | ratio of medians |
|---|---:|---:|---:|
| IFMA, chunks of 2^15, at a load of 50 | 6.73, 5.20, 6.06 | 6.76, 6.73, 6.13 | 1.11 |
| IFMA, 2^17 | 4.39, 5.65, 5.35 | 5.99, 5.32, 5.72 | 1.07 |
| Zen 3, 2^15, at bcddb46 | 18.8, 19.4, 19.4 | 18.9, 23.7, 21.6 | 1.11 |
| Zen 3, 2^17, at bcddb46 | 16.7, 17.2, 17.0 | 16.4, 18.8, 18.4 | 1.08 |

The gas is of one transaction on anvil, for a proof that the service made of 158 copies of `sha256`: 20,110,398 constraints, in the widest layout, padded to 2^25 rows, with three public inputs.
The setup was powers of tau from a seed, which has the same verifier as the public ones. `contract` had foretold 674,980.

## With the quintic layout, at 522e1c54

`scripts/against-groth16 NAME --kernel fastest --earlier DIR --repeats 1 --json`, with 80150ee in `DIR`, three times for each circuit. The witnesses were new, from `make.mjs --seed 4151`.
The fifteen commands ran side by side on 16 cores of a Zen 3, so with AVX2. The other 16 had the warm-up of [the autoscaler's sine](following-demand.md#on-a-machine-of-their-own). Every proof verified.

| core-seconds | ark-groth16 | a whole job | the same at 80150ee | the worker | the same at 80150ee |
|---|---|---|---|---|---|
| `payments`, `--O1` | 7.49, 7.19, 7.82 | 1.67, 1.67, 1.48 | 7.12, 6.63, 6.55 | 1.46, 1.46, 1.29 | 6.64, 6.20, 6.13 |
| `--O2` | 4.75, 4.45, 4.62 | 1.35, 1.43, 1.43 | 6.93, 6.93, 7.00 | 1.12, 1.22, 1.21 | 6.42, 6.43, 6.51 |
| `sha256`, `--O1` | 1.33, 1.39, 1.40 | 1.33, 1.43, 1.39 | 2.96, 3.15, 3.19 | 1.15, 1.25, 1.20 | 2.70, 2.86, 2.91 |
| `--O2` | 1.46, 1.38, 1.34 | 1.36, 1.29, 1.52 | 2.93, 3.10, 2.71 | 1.16, 1.11, 1.32 | 2.67, 2.83, 2.46 |
| `curve`, `--O1` | 3.25, 3.40, 3.46 | 2.40, 2.42, 2.38 | 2.44, 2.33, 2.54 | 2.20, 2.23, 2.17 | 2.25, 2.15, 2.34 |
| `--O2` | 3.23, 3.60, 3.13 | 2.11, 2.04, 2.10 | 2.57, 2.38, 2.20 | 1.91, 1.84, 1.91 | 2.38, 2.19, 2.02 |
| `bigint`, `--O1` | 2.97, 2.79, 2.77 | 2.27, 2.21, 2.28 | 2.42, 2.29, 2.44 | 2.02, 1.96, 2.00 | 2.17, 2.04, 2.19 |
| `--O2` | 2.94, 2.88, 3.00 | 3.81, 3.52, 3.57 | 3.69, 3.85, 3.73 | 3.40, 3.15, 3.21 | 3.35, 3.50, 3.38 |
| `poseidon`, `--O1` | 6.00, 5.74, 5.97 | 0.61, 0.57, 0.62 | 3.25, 3.46, 3.04 | 0.48, 0.45, 0.49 | 3.01, 3.21, 2.81 |
| `--O2` | 2.89, 2.86, 2.94 | 0.58, 0.56, 0.62 | 4.95, 5.11, 4.62 | 0.46, 0.45, 0.50 | 4.61, 4.75, 4.29 |

| aim, with AVX2 | |
|---|---|
| `payments`: 0.4 of Groth16 | Met, at 0.31. |
| The worker on `payments`: 0.25 of 80150ee's | Met, at 0.24. |
| On `sha256`: 0.5 | Met, at 0.42. |
| On the others: 0.85 | Met on `poseidon`. **Missed on `curve`, at 0.98, and on `bigint`, at 0.92.** |

The machine had no IFMA, and several witnesses and the halo2 circuits were not run.

**A trap.** For any kernel but `fastest`, `--earlier` gives the other commit the portable one. That suited b28f2c6, but 80150ee has AVX2, so `--kernel no-avx512` would flatter us. With `fastest` on this processor both sides had AVX2.
