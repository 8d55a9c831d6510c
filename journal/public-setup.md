# A public setup

**The problem.** PST needs products of several secrets, which no public ceremony made, so a user had to hold one before the first proof.
And it needs a pairing for each variable: 1.46M gas at 2^25 gates, far more money than the proof's CPU.

## The options

These figures were counted on a model, not timed. Only the last row was built.

| at 2^25 | MSM terms a row | barriers | carried into a chunk | replies | gas |
|---|---:|---:|---|---:|---:|
| PST, as it was | 1.2 | 1 | nothing | 1 KB | 1.46M |
| PST's equation on powers of tau | | | | | forgeable |
| Gemini with Shplonk | 3 | 4 | `2t + 1` scalars | 2 KB | 0.67M |
| Mercury, in the rows' order | 1 | 3 | 16 KB | 24 KB | 0.55M |
| Mercury, strided | 1 | 2 | nothing | 24 KB | 0.55M |

Carrying values into a chunk gives each chunk a query of its own, and makes one chunk's lie spoil its neighbours' requests. The strided
variant needs none, but is our own, so it was [reviewed](reviews/README.md#the-opening-over-powers-of-tau) before it was built. It stood.
Its replies grow as a square root, so PST stays, behind the same interface (c78762b; the new scheme is 14cd26e).

## What was measured

On a machine that others kept busy (load 70 to 190 on 32 cores). Gas and bytes do not depend on that.

| | powers of tau | PST | target |
|---|---:|---:|---:|
| gas, `rollup` at 2^25 | 529,388 | 1,428,791 | 600,000 |
| gas, eight witnesses of 2^22 | 723,235 | 1,493,908 | 800,000 |
| gas each, eight proofs of 2^25 in one call | 323,898 | | 400,000 |
| worker CPU a gate, `rollup`, µs | 5.52, 5.59, 5.84 | 5.52, 5.46, 5.62 | 1.05 times; the medians give 1.01 |
| worker CPU a gate, `bits`, µs | 3.34, 3.42, 3.44 | 3.34, 3.35, 3.34 | the medians give 1.02 |
| barriers | 10 | 9 | one more |
| all of a chunk's replies, bytes | 54,218 | 30,665 | 64 KB |

The gas under powers of tau is that of whole generated circuits; under PST, of small ones padded to those sizes. The call of eight
has one proof eight times, which the contract does not notice. The rest is `shardproof-lab bench --scheme S --gates 2^19 --chunk-size 2^17`,
run alternately at 32617d4. Chunks of 2^20 rows would reply 80 KB to the opening alone, which is over that target.

**Wrong guess:** that 1 term a row against 1.2 would save CPU. It did not. The columns are mixed once for each of the two barriers, and
folding and dividing are not vectorized; which of those eats the gain was not measured.

## The stride, and the leader's part

The leader does five MSMs of one term a block. `cargo bench -p shardproof-prover --bench combiner`, at 2^25 in 256 chunks, on arbitrary
shares; the ranges are over four runs, each a median of five:

| | 1 thread | 4 threads | 8 threads | a chunk's replies |
|---|---:|---:|---:|---:|
| stride 9 | 0.38 to 0.40 s | 0.14 to 0.18 s | 0.12 to 0.23 s | 54,218 bytes |
| stride 9, with most of `S` committed beside `g` and `D` | 0.39 s | 0.14 to 0.19 s | 0.13 to 0.17 s | the same |
| stride 10 | 0.22 to 0.30 s | 0.09 to 0.12 s | 0.09 to 0.10 s | 66,506, counted |

The target was 0.15 s. Stride 9 is on that line with four threads or more on the busy machine, and misses it with fewer. Stride 10
meets it, and misses the target for replies. We kept 9, since replies cross the open internet 256 times and the leader's part is a tenth of
a job. The stride is in the key, so changing it changes no verifier. The second row ("Commit to most of S before its challenge…") was removed.

## Chunks smaller than a block

The model required `t ≥ s`, but 2^16 gates on 1,024 workers have `t = 6` and `s = 8`. Refusing or enlarging such cuts would have ended "the same
proof for any cut". Letting the leader finish the division would cost it an MSM over every row. So such a chunk gets the points of its whole
block, at most 64 KB, and treats the other rows as zeros. A decoded basis then depends on the place, so the worker's cache is keyed by that too.

## Smaller things

- **The setup file keeps the powers in order**, since the stride differs with the circuit's size. A basis is then 512 short runs, so the file's
  checksummed blocks are as small as an index of 2^17 entries allows. Key generation at 2^25 took 20 s on 8 threads.
- **The cut key holds the leader's powers**: 4 MB at 2^25, and 16 MB at 2^28. Clients that slice fetch them too, and need none.
- **A `.ptau` file is read in one pass**, and the checks run on what was written, so the hash, the checks and the keys are about the same bytes.
- **Splitting the contract first cost 29,000 gas**, and took posting a PST proof over its budget of 1.5M. Range checks in assembly, and writing
  points straight into the pairing's input, won 25,000 of it back.
- **A law failed for the wrong reason.** Its points had coordinates of 0 and 1, which give some values of a fold no weight. It now uses a point without them.

## Under faults

One `shardproof-lab campaign run --scheme powers --log-gates 10`, with leaders frozen and cut off, etcd frozen, everything killed, and records
and blobs damaged: 150 batches published, 159 lies, 14 verdicts, and no promise broken. The test suite runs 300 seeds of the simulator,
three sweeps of crash points and a market under this scheme.
