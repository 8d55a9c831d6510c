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

A chain of Poseidon2 hashes with long sums converted in 270 MB from a file of 67 MB, and in 516 MB from one of 268 MB. That is on two threads, and counts the mapped file. It took 58 µs of CPU for each constraint.

## CPU

The aim was half of the CPU of gnark's Groth16, with IFMA. **At first two circuits of six met it.** [The manual](../docs/gnark.md#cpu-against-gnarks-groth16) has the method. The machine's load was two to three times its cores.

| least and most of three runs | Groth16 | `prove`, IFMA | `prove`, AVX2 | of which the importer, once |
|---|---|---|---|---:|
| Poseidon2 | 2.08 to 2.17 | 0.42 to 0.57 | 0.60 to 0.75 | 0.2 |
| ECDSA | 7.22 to 7.81 | 2.54 to 3.16 | 4.05 to 4.84 | 0.6 |
| A pairing | 27.1 to 30.9 | 14.6 to 16.0 | 20.9 to 24.8 | 3.0 |
| Keccak | 5.77 to 6.51 | 2.98 to 3.13 | 3.91 to 4.53 | 0.8 |
| SHA-256 | 3.77 to 4.31 | 2.27 to 2.65 | 3.37 to 3.70 | 0.6 |
| 4,096 bits | 2.58 to 3.14 | 2.53 to 2.86 | 4.05 to 5.13 | 0.4 |

The trial's ratios were 0.23 to 0.46. It left out the importer, which is about a fifth of `prove`, and its circuits were larger, so that tables and keys counted for less.

## Fewer rows

A profile of `prove` showed three things. Nine tenths of a hash's rows were entries of tables. Two thirds of a pairing's rows, and nearly nine tenths of RSA's, were products of limbs. And the vector kernels had only 25 to 40% of the time: the rest was page faults, SipHash, the importer, and cutting shards.
[The argument](gnark-challenge.md#rules-that-save-rows) for each rule is beside the removal's.

| change | rows, by that change alone |
|---|---|
| A table of two bytes is read as two halves | SHA-256: 145,387 to 11,482. Keccak: 169,513 to 40,869. |
| A short limb is read once, in a narrower table | ECDSA: 138,424 to 128,664. A pairing: 778,574 to 740,324. |
| Sums of products go through points | A pairing: 740,324 to 621,008. RSA: 212,506 to 120,924. ECDSA: almost nothing. |
| Tests of ranges and products move to their values | Nothing within one window. 32 blocks of SHA-256: 701,807 to 366,885. Eight of Keccak: 601,301 to 341,029. |
| Halves also for a table with up to three reads of sums an entry | Those two: to 325,899 and 317,477. |
| A long sum is an earlier one plus a difference | 20 EdDSA signatures: 339,980 to 122,192. SP1: 6,119,527 to 6,074,422. |

Two changes save no row. The prover's maps of rows and reads now use foldhash, where hashing had 5 to 16% of the profile. The importer reads constraints into buffers that it keeps, and its share of a pairing's profile went from 9.0 to 7.6%, with more work to do.

| CPU seconds: the median of three runs in turn, with the least and most | Groth16 | before | after | after, AVX2 |
|---|---|---|---|---|
| Poseidon2 | 1.85 (1.81, 1.99) | 0.41 (0.40, 0.41) | 0.39 (0.36, 0.41) | 0.52 (0.51, 0.53) |
| Keccak | 5.19 (4.85, 5.42) | 3.02 (2.56, 3.25) | 1.24 (1.12, 1.28) | 1.54 (1.49, 1.59) |
| SHA-256 | 3.33 (3.14, 3.38) | 2.32 (2.28, 2.67) | 0.89 (0.87, 0.95) | 0.99 (0.98, 1.09) |
| ECDSA | 5.37 (5.23, 5.55) | 2.10 (1.88, 2.26) | 1.91 (1.83, 2.04) | 2.46 (2.28, 2.58) |
| A pairing | 23.6 (22.8, 25.6) | 10.9 (9.6, 11.7) | 9.5 (7.7, 9.9) | 14.2 (12.8, 14.6) |
| 4,096 bits | 2.73 (2.51, 2.74) | 2.00 (1.75, 2.05) | 1.20 (1.09, 1.25) | 2.13 (2.05, 2.28) |
| EdDSA | 4.14 (3.97, 4.17) | 2.34 (2.31, 2.41) | 0.98 (0.93, 0.99) | 1.71 (1.67, 1.71) |
| Not tuned to: a P-256 signature | 5.30 (5.12, 5.53) | 1.95 (1.73, 2.06) | 1.61 (1.61, 2.00) | 2.37 (2.30, 2.42) |
| Not tuned to: 5,000 products in Goldilocks | 7.09 (6.63, 7.09) | 1.49 (1.34, 1.80) | 1.38 (1.34, 1.39) | 1.74 (1.69, 1.91) |
| Not tuned to: a Groth16 verifier | 42.6 (40.7, 44.9) | 19.0 (17.0, 20.6) | 16.1 (14.6, 16.3) | 22.8 (21.9, 24.5) |

The load was three to six times the cores. The circuits were written anew, so they differ a little from those above, and the pairing met the aim before any change. "After" also has that day's work on the prover's kernels and barriers.
**RSA meets the aim only just.** A series without that work on the prover gave 0.57, and this one 0.44. Of SHA-256's time, over half is now gnark's solver.

**What failed, and wrong guesses.**

- I expected a pairing's CPU to fall as its rows did, by a fifth. It fell by an eighth. I did not find out why. The rows that go back to coefficients have five distinct cells and values of full size, and a row of term-by-term products has neither.
- One wire for a product that several equations share gave a pairing 638,657 rows in place of 616,416. A product that is used once rides in its equation's row, and a shared one needs a row of its own. It is in the history, reverted.
- Splitting every table that can be split gave eight signatures 1,119,441 rows in place of 906,232. A read of a limb then needs a row.
- My first estimate took points for a sum of three products of four limbs, and cost ECDSA 1,400 rows. It had left out factors that are met only once.
- RSA's quotient has 129 limbs, and not 64. Going back to coefficients takes about as many rows as the products, so a second level of points seldom pays.
- The order of constraints seemed to gain nothing, until I tried circuits of more than one window.
- EdDSA was meant to be a circuit that nothing was tuned to. It had over two rows a constraint, because gnark's `Select` leaves a sum that grows by a term for each bit. The pass that mends this is off for .r1cs files, whose rows are frozen. A new layout for circom should turn it on.

## Other circuits

Each of these went through `inspect`, `convert`, `keygen`, `prove`, `register` and `submit`, on real processes.

| gnark | circuits | result |
|---|---|---|
| 0.16.3 | Verifiers of Groth16 and of Plonk, a BLS12-381 pairing check, P-256, EdDSA, 32 blocks of SHA-256, eight of Keccak, Goldilocks, products of 512 bits, and ranges of 1 to 97 bits | Published |
| 0.11, 0.13, 0.14 and 0.15 | P-256, SHA-256, Keccak, Goldilocks and products of 512 bits. Poseidon2 from 0.13, and a Groth16 verifier in 0.14. | Published |
| All five | `logderivlookup`, and Plonk's sparse system | Refused by name |

The refusal of `logderivlookup` advised a table of constants, which it refused as well. That gadget hashes the challenge to join an index to its value.

## SP1's wrapper

It was made from SP1 6.10's published crates, for their sample proof. It was compiled with gnark 0.14.0 in place of the fork that they pin, and with its two hints for inverses rewritten in Go. It has 15,972,262 constraints and no challenge. Each figure is one run on a busy machine.

| step | CPU seconds | most memory |
|---|---:|---:|
| gnark's solver | 27 | |
| `register`, of a file of 1.55 GB, to 6,074,422 rows | 214 | 3.0 GB, with the mapped file |
| `submit`, of a witness of 504 MB | 9 | 1.7 GB |
| Four workers of one thread, in all | 40 | 0.8 GB each |
| `prove`, with IFMA | 41 | 2.9 GB |
| `prove`, with AVX2 | 80 | 2.9 GB |

With the solver that is 68 and 107 seconds. gnark's Groth16 was not run on it again. The trial's figure was 299.
`prove` and the service gave the same bytes. On anvil, `SP1Adapter` took the proof for the sample's public values, which are two Fibonacci numbers, for 622,411 gas. Once the relay had recorded it, a seal with no proof took 37,852.
It reverted for other values, another program, another nonce, a damaged proof and another root of keys.

## The adapters' seal

The trial would put a nonce and a position in the seal. It is simpler to pass the proof's whole statement, and have the adapter look for the witness that the call stands for. One seal then serves a whole span, and SP1's nonce needs no field.

To check `RiscZeroAdapter`'s hashing, a test receipt from RISC Zero's repository went through it once, with their Groth16 verifier behind it in place of ours. It was accepted, and refused for another journal.

## Left to try

- `prove` and `submit` remove the challenge again at each call. `prove` also cuts its shards again, which a service does once.
- An identity could be required at its points, with no way back to coefficients. I estimate 8 rows fewer for each of a pairing's sums. The check would need a new kind of equation.
- A limb of 64 bits takes two rows when gnark cuts it into five parts, and would take one in four.
