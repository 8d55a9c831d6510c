# Values that a chunk can derive do not travel

**The problem.** Papers time the prover with the witness already in place. At 2^25 gates it is 1 GiB,
3 GiB as columns, and a small worker takes in about 90 MB/s. Once proving costs a few microseconds a
gate, moving the witness costs as much as proving it.

**The options**, in bytes of slice for each gate of a 2^20-gate circuit. The first row is arithmetic.
The others come from `cargo bench -p shardproof-prover` at ef5df00; for the second, the one line of
`Shard::wired` that marks a row as deriving was turned off.

| | rollup, 2^14 | 2^17 | bits, 2^14 | 2^17 | random, 2^14 | 2^17 |
|---|---|---|---|---|---|---|
| three columns | 96 | 96 | 96 | 96 | 96 | 96 |
| each variable once a chunk, small ones packed | 31.9 | 31.8 | 0.26 | 0.25 | 91.3 | 70.7 |
| **and derived ones left out** | **0.060** | **0.031** | **0.010** | **0.005** | **59.0** | **38.5** |

(2^14 and 2^17 are rows a chunk.)

**Why it is nearly free.** A worker has to check every gate anyway, to refuse an unsatisfied chunk. If
`qo = −1`, computing `c` *is* that check, less a comparison. Loading a rollup chunk took 38 ns a row
with derivation and 99 without (a busy machine): what is not sent need not be converted either.

For a rollup that turns 1 GiB a batch into a megabyte or two, because all that is left is Merkle
siblings, bits of range checks, and the hash state at each cut. `random` keeps most of its cost, as it
is meant to: its inputs come from all over the array.

**What it costs.**

- A worker would silently *repair* a wrong derived value, and prove a witness that the tenant never
  sent, or fail far from the cause. So the slicer checks every gate against the tenant's own values:
  about 70 ns a gate for `rollup` and 430 for `random`, parallel over chunks.
- Loading a chunk is serial, since rows depend on each other. It is 1 to 2% of the chunk's work.
- The gain depends on gates being scaled to `qo = −1`. A circom circuit's own signals are derived
  only where a constraint has that form; the partial sums of the conversion always are.
- Those partial sums are in no .wtns file, and one may cross a cut. Extending the whole witness first
  would be serial and would hold 32 bytes for each. Instead a shard's multiplicities show which
  variables leave it (they do not cancel), and only the rows that those depend on are run in order.

**Considered and not built:** deriving through any nonzero `qo`. It takes an inverse for each kind of
gate in every shard, to do what scaling does once, when the circuit is made.

## Solving for every value

**The problem.** The figures above are for generated circuits. On `payments`, slices were 12 bytes a constraint, 255 MB at 2^25 gates, and the upload was half of a job.
circom writes linear constraints after all others, so most wires crossed chunks. And a curve's `λ·(x₂ − x₁) = y₂ − y₁` has no cell with the coefficient −1.

**The steps are data.** The old rule went through the rows in order, and every worker had to apply it identically. A rule that follows gates in any order
needs lists of each variable's rows and some heuristics, and a cold worker would pay for them. So key generation plans, the shard lists the steps (about one byte each),
and the worker runs them and then checks every gate. The heuristics can now change without changing the chunk function.

Bytes a constraint (a row, for halo2), from `cargo bench -p shardproof-prover --bench slices`. Default chunks have 2^13 to 2^17 rows, and 2^17 at full size.

| | before, 2^14 | solving, in the file's order, 2^14 | **solving, by highest wire, 2^14** | before, 2^17 | **now, 2^17** |
|---|---:|---:|---:|---:|---:|
| `payments` | 11.79 | 9.04 | 0.47 | 11.67 | 0.09 |
| `payments`, `--O2` | 6.37 | 0.92 | 0.91 | 6.07 | 0.53 |
| `curve` | 9.99 | 0.33 | 0.14 | 9.88 | 0.05 |
| `poseidon` | 13.86 | 11.36 | 0.29 | 7.14 | 0.07 |
| `poseidon`, `--O2` | 8.15 | 0.52 | 0.52 | 7.83 | 0.17 |
| `bigint` | 1.60 | 1.46 | 0.62 | 1.22 | 0.46 |
| `sha256` | 0.32 | 0.32 | 0.19 | 0.25 | 0.10 |
| halo2-ecc's ECDSA | 3.98 | | 1.99 | | 1.91 |
| halo2-base's range checks | 4.37 | | 4.37 | | 2.39 |

Sorting does not give an order in which values can be computed, as circom numbers subcomponents by name. It need not, since the planner ignores the order within a chunk.
So a topological sort of the whole R1CS, which would hold every term in memory, was not built. The generated circuits did not change.

**Which variable to give when stuck.** Finding the fewest is a hard problem, so this is a guess. In chunks of 2^14:

| | `payments` | `curve` | `bigint` | `poseidon` | a halo2 hash in each row |
|---|---:|---:|---:|---:|---:|
| the lowest address | 0.47 | 0.18 | 0.83 | 0.29 | 35.5 |
| bits, then the lowest address | 0.47 | 0.14 | 0.62 | 0.29 | 35.5 |
| bits, then the first cell in the order of rows | 0.51 | 0.21 | 0.62 | 0.33 | 67.7 |
| bits, then those that an earlier chunk has, then the lowest | 0.47 | 0.14 | 0.76 | 0.29 | 35.5 |
| **those that no gate can be solved for, then bits, then the lowest** | 0.47 | 0.14 | 0.62 | 0.29 | 3.2 |

We expected the earlier chunk's variables to be the best guess, and they were not. The first planner was eleven times *worse* than the old rule on the last column:
an S-box's output had a lower address than its input, so both were given. The losers are switches in 651dc1b, and were removed in the next commit.

**What it costs**, in ns of CPU a row, in chunks of 2^14, the least of five runs at a load of 20 to 35 on 32 cores. Runs differed by up to a half. A row takes about 5,000 to prove.

| before → now | decoding the shard | slicing | loading a chunk | bytes of shard |
|---|---|---|---|---|
| `payments` | 46 → 23 | 112 → 74 | 110 → 156 | 31.2 → 32.9 |
| `curve` | 51 → 31 | 106 → 123 | 146 → 217 | 38.4 → 39.7 |
| `poseidon`, `--O2` | 54 → 23 | 177 → 210 | 221 → 410 | 42.0 → 44.3 |
| `random` | 72 → 121 | 144 → 88 | 274 → 386 | 196 → 198 |

An inversion takes 2 µs, and a quarter of `curve`'s rows divide. The planner sorts steps by how many divisions lead up to them, so that independent ones share an inversion.
One long chain of divisions, as in Poseidon under `--O2`, cannot share. Tenants never invert: they know every value, and only test each divisor for zero.

The conversion no longer scales a gate to `qo = −1`, or chooses its last cell, since any cell can be solved for.

**Then counting lookups was the tenant's limit.** It ran in order, at 160 ns a row on two halo2 circuits, which would be 5 s at 2^25 rows. Each chunk now tallies its own reads in parallel, and only the tallies are added in order.
For a million rows of range checks in chunks of 2^17, 35 of slicing's 302 ns a row are serial. Those two small circuits hardly gained, since a chunk of theirs reads about as many entries as it has lookups.
