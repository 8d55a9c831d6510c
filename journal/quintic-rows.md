# Fewer rows for a circom circuit

**The problem.** A job of `payments` took 135 to 160 core-seconds. The kernels already ran at half of the multiplier's limit, so tuning could not reach a quarter of that. Proving fewer rows could.
Each row pays for a helper term and an opening term whatever it does, and a plain row does one product. At degree 6, five cells share one helper, and a gate can hold fifth powers. [The manual](../docs/quintic.md) describes the result.

A prototype showed the gain, at 0.30 of the CPU. It took 30 s and 0.5 GB for a million constraints, had no check of its output, missed a wrong value in an eliminated wire, and gave `--O2` files 3.3 times the rows.

## What each pass gains

| `payments` with 16 payments, 982,497 constraints | rows |
|---|---:|
| `plain` | 1,641,796 |
| the prototype: five cells, and nothing else | 1,044,000 |
| with fifth powers | 817,000 |
| with shortest spans | 424,000 |
| with shared words | 406,000 |
| with inlining | 325,000 |
| this converter: in windows, with XORs worked out in the rows that add them, and inlining that only saves cells | 301,577 |
| with constants folded | **243,977** |

The last was found by accident: `--O2` gave a fifth fewer rows than `--O1`. Under `--O1`, circom leaves the table of a fixed point's multiples to be worked out by constraints.

`--O2` needed no pass of its own. Its long factors get variables, and elimination may combine their definitions, provided that each variable still has one afterwards.

| rows | `--O1`, before | now | `--O2`, before | now |
|---|---:|---:|---:|---:|
| `payments`, 4 | 409,456 | 60,687 | 325,755 | 60,465 |
| `poseidon` | 152,576 | 20,344 | 185,850 | 20,483 |
| `sha256` | 124,220 | 61,389 | 120,598 | 62,808 |
| `curve`, which stays `six` | 83,583 | 75,972 | | |
| `bigint`, which stays `bits` | 86,720 | 113,705 | 133,732 | 173,659 |

At 522e1c54, before [shared reductions](shared-reductions.md), the CPU with AVX2 meets the aims of 0.25 on `payments` and 0.5 on `sha256`. `curve` and `bigint` miss theirs of 0.85: they keep their layouts, and their time is in MSMs. [Every run](against-groth16.md#with-the-quintic-layout-at-522e1c54) is beside Groth16's.

Converting 19.6 million constraints on eight threads took 352 s of CPU and 1.4 GB, beside the mapped file of 2.9 GB. It took 178 s on a machine with five times as much work as cores, so the aim of 90 s is not yet shown.

## Checking the converter

| option | verdict |
|---|---|
| Count variables less equations, or change each variable in turn, as the prototype did. | Neither notices a wrong coefficient. |
| Solve the R1CS from a random solution of the rows. | Rows with bit checks have no random solutions. |
| Eliminate again in the checker. | It would share the converter's method, and double its time. |
| **Follow the moves on each equation's value at a secret point.** | Kept. It is about 100 lines with no polynomial algebra, and reads the finished rows through the real relation. |

The check caught one mistake while the converter was written: folding constants used an equation that had been given up.

The forger's test compares tangent spaces at a solution. Its first form noticed only half of the gates that we took away on purpose. A bit cannot move at all, so every sum of bits looked redundant. It now also runs without the bit checks. 10,000 systems passed.

## Eliminated wires

A row cannot name a constraint that it has merged with fifty others, nor see a wire that it lacks. So the slicer checks the file's own constraints.
They could have been blobs of their own, which workers would not fetch. But then backups, audits and the client's cache would each have had a new kind of blob. They are in the shards, stored by shape. A shard of `payments` has 76 bytes a row with them.
Checking them is 4% of `shardproof prove`.

## Slices

| `payments`, 4, in chunks of 2^13 | bytes |
|---|---:|
| solving past a power whose coefficient is zero | 187,713 |
| and giving values in the order of the rows, with constants folded | 21,447 |

A chunk that began in the middle of a hash was given values by rising address, which is not the order of the computation.

Both changes apply to this relation alone, so that a lost shard of any other comes out the same. An older worker would refuse the new shards and be convicted, so the worker protocol changed.
Keeping quintic chunks from older workers would have avoided that, with a rule in the scheduler that serves only old programs.

## What failed or was left

- The first bound on elimination, 256 products a term, silently left Poseidon's partial rounds alone: 99 rows a hash. Width 7 hit the next bound too, at 352 rows in place of 226, until each line was cleared of all its hidden variables at once.
- A selector for a square would merge one row in nine of curve arithmetic. By a count, that is 4% of `payments` for 1.3% more gas. It was not built.
- Seating is greedy. Curve arithmetic has each variable in two columns on average, and so does not gain.
- A tenant's wish for a layout could have been a parameter of the API. It would have needed another kind of id. `register` converts the file itself, as it did.

## The sum-check

Nanoseconds a row of `payments` in chunks of 2^16, with both versions sharing one busy core:

| | before | after |
|---|---:|---:|
| the first two grids, with each piece compiled without its zero columns | 1,063 | 980 |
| the later grids, with that and with spare rounds left to the table | 1,530 | 1,166 |
| the opening, with the fold's mixed column kept | 972 | 760 |
| the job | 6,351 | 5,610 |

The table that a chunk sends is then up to four times as large, and at most 32 KB.

`shardproof prove` still spends about 30% of its time on reading, cutting, planning and slicing. It plans only in order to report the size of the slices. That was left as it is.

## On a busy machine

The first figures of the workers' CPU, as a share of 80150ee's, and still the only ones with IFMA. Each cell has two runs of `cargo bench -p shardproof-prover --bench costs -- powers 17 FOLDER`.
Both versions shared one core of a very busy Zen 4, so a figure may be off by a fifth.

| | AVX-512 IFMA | AVX2 |
|---|---|---|
| `payments` | 0.22, 0.25 | 0.20, 0.22 |
| `payments`, `--O2` | 0.19, 0.21 | 0.16, 0.19 |
| `poseidon` | 0.15, 0.22 | 0.19, 0.23 |
| `sha256` | 0.50, 0.51 | 0.43, 0.48 |
| `curve` | 0.92, 1.03 | 0.92, 1.00 |
| `bigint` | 0.81, 0.93 | 1.02, 1.14 |

## Twenty million constraints

On 1907ffe, `convert --layout quintic` took 24 s and 4.05 GiB for the benchmark's 19.9 million constraints of `payments`. That is one run on eight cores. The aims were 90 s and 4 GiB.

## The passes

Constraints are sorted by their highest wire, and cut into windows of at most 2^17 constraints and 2^20 terms. Each window is converted on one thread, so the result does not depend on the number of threads.
A wire may be eliminated only if it is not public and no other window has it.

| pass | what it does |
|---|---|
| factors | Multiplies each constraint out. A long factor gets a new variable. A constraint that says that a variable is a bit is set aside. |
| constants | Puts in each value that is constant. |
| powers | Eliminates `x²` and `x⁴` where they serve only `x⁵`. |
| spans | Eliminates the linear state between fifth powers, and takes the basis of shortest equations. In a Poseidon of width `t`, each S-box's input then follows from the `t` before it. |
| differences | For gnark alone: writes a long sum as an earlier one plus the terms in which they differ. |
| words | Names each sum `Σ 2^i·bᵢ` that several equations share. |
| inlining | Eliminates any variable with which that saves a row or a cell. |
| chains | Cuts long equations into rows that hand a partial sum on. A term that is a function of three variables, such as an XOR, is worked out in the row that adds it. |
| seating | Keeps each variable to one column where it can, and checks bits in rows that have them anyway. |

## Running the forger

The check reads the finished rows with random values in their unused cells. The tests also set a forger on random systems, who chooses the unused cells and every new variable. `SHARDPROOF_SYSTEMS=30000 cargo test --release -p shardproof-circuit --test r1cs quintic` runs a longer search.
