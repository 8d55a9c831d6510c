# Rows for gnark's lookups

**The problem.** Once [its challenge is gone](gnark-challenge.md), a gnark circuit is an R1CS and many reads of single wires: 111,300 for one signature. No relation of ours suited that, and workers that are running must be able to prove the new one.

## The relation

| option | |
|---|---|
| Noir's `lookups` | Not built. It has 72 columns, and its reads are local cells that only a weighted sum ties to wires. A read of any wire would take a row. |
| Quintic rows whose cells may be looked up, named in `solves_past_powers` | The trial's plan, with 45 columns. That function is part of the chunk function, so it takes new tags for requests, and every worker must be upgraded first. |
| The same with every partial sum in the witness | What the prototype did. `submit` would have to convert the circuit again for each batch. |
| No fifth powers | Not built. It has fewer columns, but the wrappers that have range checks are mostly Poseidon. |
| **Two gates, one of which has no powers** | 46 columns. |

A worker solves a gate for a cell only if the gate is linear in it as written. So a fixed column chooses between a gate without powers, which serves any cell, and one with powers, which serves the last cell. A row with powers has its result swapped there.
If that cell was also being checked as a bit, the bits get a row of their own. The binary of 507f417b made keys for the signature and for SHA-256 in this relation, and proved both.

The lookup is `(tag, tag·cell)`, so that an idle cell needs no selector of its own. A selector for each cell would let the idle helpers be zero, for one more column. That was not measured.

## Streaming

The conversion read only .r1cs files, and SP1's wrapper would be one of 9.6 GB. It now takes any `Constraints`, which gives a constraint by its place. gnark's file is mapped and read in place, with 16 bytes kept for each constraint.
The calls go through a trait object, so that the converter is compiled once.

A chain of Poseidon2 hashes with long sums converted in 270 MB from a file of 67 MB, and in 516 MB from one of 268 MB. That is on two threads, and counts the mapped file. It took 58 µs of CPU for each constraint. SP1's wrapper itself has not been tried.

## CPU

The aim was half of the CPU of gnark's Groth16, with IFMA. **Two circuits of six meet it.** [The manual](../docs/gnark.md#cpu-against-gnarks-groth16) has the medians and the method. The machine's load was two to three times its cores.

| least and most of three runs | Groth16 | `prove`, IFMA | `prove`, AVX2 | of which the importer, once |
|---|---|---|---|---:|
| Poseidon2 | 2.08 to 2.17 | 0.42 to 0.57 | 0.60 to 0.75 | 0.2 |
| ECDSA | 7.22 to 7.81 | 2.54 to 3.16 | 4.05 to 4.84 | 0.6 |
| A pairing | 27.1 to 30.9 | 14.6 to 16.0 | 20.9 to 24.8 | 3.0 |
| Keccak | 5.77 to 6.51 | 2.98 to 3.13 | 3.91 to 4.53 | 0.8 |
| SHA-256 | 3.77 to 4.31 | 2.27 to 2.65 | 3.37 to 3.70 | 0.6 |
| 4,096 bits | 2.58 to 3.14 | 2.53 to 2.86 | 4.05 to 5.13 | 0.4 |

The trial's ratios were 0.23 to 0.46. It left out the importer, which is about a fifth of `prove`, and its circuits were larger, so that tables and keys counted for less.

## The adapters' seal

The trial would put a nonce and a position in the seal. It is simpler to pass the proof's whole statement, and have the adapter look for the witness that the call stands for. One seal then serves a whole span, and SP1's nonce needs no field.

To check `RiscZeroAdapter`'s hashing, a test receipt from RISC Zero's repository went through it once, with their Groth16 verifier behind it in place of ours. It was accepted, and refused for another journal. `SP1Adapter` has had no such trial.

## Left to try

- `prove` and `submit` remove the challenge again at each call. The profile is flat, so the gain would come from keeping the definitions of the new wires.
- Long products could be tested at `2n − 1` points, or by Karatsuba's method, in place of `n²` products.
- A range check of fewer bits than the table has reads both `limb` and `2^s·limb`, and the second takes a row. A table of their intersection would need none.
- A table's entries have rows of their own, which are 90% of one block of SHA-256. With one more column they could ride in other rows.
