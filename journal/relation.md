# A relation as data

**Problem.** One gate was typed out in five places, so the prover could take no custom gate and no lookup. halo2 proved a Poseidon hash
for 37% of our CPU. Nobody can compile a flat circom circuit of 2^25 gates either, so a batch has to be several witnesses of a smaller one.

Only the chosen option was built in each case below, in "Prove and verify any relation, for several witnesses under one key" (7098b8d). The others
were set aside by counting, not by measurement.

## Choices

| question | chosen | set aside, and why |
|---|---|---|
| How is a polynomial stored? | A list of sums and products that share their parts. | Monomials: a fifth power of a sum of 60 cells has millions. |
| How does it run? | It is evaluated over a ring that records, and the record is compiled for each query, with the challenges as constants. What is linear in a row is computed at a grid's corners only. | A hand-written path for the plain gate beside it: two provers to keep in step. The interpreter costs 3 to 9%. |
| Where is a table? | In fixed columns, on the last rows. Each witness's slices carry its counts, and the chunk adds them. | In the key: halo2's range tables have 2^20 entries. A copy in each block: the same. Counts in the witness file: the slicer could not name a failed lookup. Table first: its slices could not leave until the whole witness had been read. |
| How many helpers for lookups? | One for each lookup and witness, with its points added up by value first. | Several lookups to a helper saves gas, but its values no longer repeat. Worth measuring for large tables. |
| Which values are derived? | One output for each gate, chosen from the relation alone. | Choosing on each row costs gates × nodes for each kind of row, which a hostile key makes 16 million. |
| The number of witnesses | It is read from the proof's length, and hashed. | A header would cost calldata and say nothing more. |

The order of the constraints was chosen so that one plain witness gets the answers that it got before. The digest of answers to crafted
inputs, pinned when the prover used arkworks for everything, still holds with only the shard's encoding changed. The digests of a whole
proof and of answers to damaged inputs had to be pinned afresh, since the key and the shard changed. The reference prover checks the proofs.

## Worker CPU

`cargo bench -p shardproof-prover --bench chunk -- KIND 16 [x8]`: one thread, IFMA, a chunk of 2^16 rows, in ns a gate of one witness. Old and
new ran alternately, and each figure is the least of the runs. **The machine was very busy** (load over 100 on 32 cores), the clock is the
wall's, and runs of one program differed by up to 30%.

| circuit | b28f2c6 | one witness | ratio | eight witnesses | ratio |
|---|---:|---:|---:|---:|---:|
| `random` | 5,804 | 6,305 | 1.09 | 3,795 | 0.65 |
| `rollup` | 5,481 | 5,646 | 1.03 | 3,002 | 0.55 |
| `bits` | 3,256 | 3,348 | 1.03 | 726 | 0.22 |

The targets were 1.05 for one witness, and for eight 0.6, 0.6 and 0.3. `random` misses both on these figures, but its three pairs of runs gave 1.02, 0.88 and 1.09.

So it was measured again at a load of about 12, through the service: one worker, chunks of 2^16 rows, 2^18 gates (2^19 in all for eight
witnesses), ee7d85b and b28f2c6 alternately. These are all the runs, in µs of worker CPU a gate, and the ratios of the medians.

| circuit | b28f2c6 | one witness | ratio | eight witnesses | ratio |
|---|---|---|---:|---|---:|
| `random` | 6.05, 5.85, 6.24 | 6.46, 6.12, 6.59 | 1.07 | 2.92, 2.73, 3.05 | 0.48 |
| `rollup` | 5.51, 5.30, 5.32 | 5.85, 5.49, 5.81 | 1.09 | 2.93, 2.83, 3.06 | 0.55 |
| `bits` | 3.36, 3.33, 3.29 | 3.50, 3.50, 3.36 | 1.05 | 0.77, 0.72, 0.72 | 0.22 |

Eight witnesses meet their targets. **One witness misses 1.05** on `random` and `rollup`.

One witness pays for generality in two places. Deriving values is interpreted scalar code: 78 ns a gate against 44 for `bits`, and 253 against
97 for `random`, whose rows used to be run a vector at a time. The sum-check has one product more at each point, because `qm·(a·b)` mixes over
witnesses and `(ql + qm·b)·a` does not. With eight witnesses, the wires' MSMs are three quarters of what is left for full-size values.

## Gas

Under PST, 2^25 plain gates take 1,428,791 gas, against 1,456,531 before: the rounds are now read from calldata, with an unrolled
interpolation. A second plain witness adds 29,456 at 64 rows, where 23,000 had been estimated.

## What failed, and what is left

- **A hash a row does not deploy.** The contract holds the relation twice, as the key's bytes and as code, and comes to 51,355 bytes. Sparse
  linear layers, or keeping the relation in a contract of data and interpreting it, are the ways to try.
- The vector of 2^25 real gates was not made again, for want of scratch space. A small circuit padded to 2^25 rows took its place.
- Counting reads is serial for each witness, and has not been timed on a large circuit.
- Deriving several witnesses side by side, one in each lane, should win back the scalar code's loss.
