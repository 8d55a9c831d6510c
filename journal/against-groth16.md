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
yet Groth16's times moved by at most 8% from the first table's. The figures are in [performance.md](earlier-figures.md#against-groth16).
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
