# Lowering Noir

**The problem.** Only circom and halo2 circuits could use the service. Noir has our field, and its own prover runs on one machine.
The aim was at most a third of UltraHonk's CPU, with as little trusted code as possible, since a mistake in a lowering proves false statements.

All times here are CPU seconds of a whole `prove` command on one thread, with AVX-512 IFMA, on a machine whose load was three to eight times its cores. None is from a quiet machine, or from AVX2.

## What to lower to

| option | |
|---|---|
| `Builder` and its gadgets | Not built. Every row is as wide as the widest gate, so beside the SHA-256 gadget a Poseidon2 would take about 1,000 rows of 15 cells. It also holds the circuit in memory. |
| An R1CS, for circom's layouts | Built first. The quintic conversion finds Poseidon2's 90 rows by itself, and checks its own work. One witness serves four layouts. |
| Quintic rows, with rows of lookups among them | Built second, when the first missed the aim on both bitwise hashes. |

One run of each:

| | UltraHonk's gates; seconds | R1CS: rows; seconds | `lookups`: rows; seconds |
|---|---|---|---|
| `rollup` | 254,598; 10.2 | 362,535; 3.9 | |
| `poseidon2` | 299,029; 13.4 | 368,235; 4.5 | |
| `sha256` | 257,148; 10.4 | 898,670; 7.4 | 95,717; 2.0 |
| `keccak` | 178,881; 7.8 | 1,898,951 in `plain`; 7.2 | 65,985; 1.9 |

So lookups by themselves gain a factor of 3.7 on each hash. Their row has 72 columns, and takes about twice the CPU and 1.45 times the gas of a quintic one.
Both forms therefore stay. A count of opcodes chooses `lookups` if it saves two thirds of the rows.

Then `scripts/against-ultrahonk` gave these medians and ranges, on new inputs:

| | UltraHonk | Shardproof | ratio |
|---|---|---|---:|
| `rollup` | 10.83 (9.69 to 11.03) | 3.46 (2.91 to 3.71) | 0.32 |
| `poseidon2` | 13.67 (12.99 to 14.11) | 3.75 (3.58 to 4.63) | 0.27 |
| `sha256` | 8.92 (8.72 to 9.66) | 1.74 (1.62 to 2.20) | 0.20 |
| `keccak` | 7.72 (7.14 to 7.79) | 1.55 (1.43 to 1.82) | 0.20 |

The single runs above had 0.38 and 0.34 for the first two, so those are within the noise of a third. Noir's solver and our witness are 0.5 to 0.7 s of their wall time.

Barretenberg's setup could not be downloaded, so it was given powers of a known secret. It proves with those, but its verifier rejected the proofs, and we did not find out why.
Its public inputs equal ours in every run.

## The row of lookups

Local cells are cheap, and a lookup's helper has an MSM term only for each distinct entry. So a row does six lookups, and weighs their inputs and outputs by fixed columns.
A rotation is then only a choice of weights, and Σ₀'s three rotations are one weight for each piece. Six pieces of six octal digits cover 32 bits in one row and 64 in two. Other counts were not built.

Two guesses were wrong:

- The tables were first laid over the other rows, in columns of their own. The slicer needs the table last, so they now take up to 30,000 rows.
- The prover derives a value from a gate with fifth powers only in the quintic relation, so keys for the first circuit were refused. The relation moved to the crate `circuit`, where the prover can name it.

## Memory

Barretenberg sorts accesses with a challenge, and our relations have none. A scan takes `2n` constraints for each access. A Beneš network takes about `4·log₂` for each element or access, plus a range check.
The first wins for Merkle paths and single reads, and the second from about 45 accesses to 45 elements, so each array gets the cheaper.

## The curve

An offset point would make every addition cheap, but inputs could then be chosen that no one can prove. Instead, both ladders keep their total at a known multiple of the point, which shows that
no step but the last can meet an equal or opposite point. Only that step, and sums of products, use the complete formula.

## Do the tests find mistakes?

Nineteen mistakes were planted, one at a time, and most dropped one constraint. The random programs and the forger caught 14.

| missed | |
|---|---|
| A call's predicate need not be a bit; SHA-256's first word need not be a word | Real gaps. `tests/edges.rs` now catches both. |
| The first sorted record's index; its stamp | Either follows from the other and the rest. |
| The range of the last word of SHA-256's schedule | A wrong carry there vanishes in the next sum. |

## An independent review

It read all of the lowering, proved eight programs of its own, and found no way to prove a false statement. It found two other faults, both fixed:
a sum of 17,000 terms was too long for the quintic layout, and 50 functions that each called the next twice were inlined without end.

Two remain. Noir's crates unpack a file with no bound on its size, on the tenant's own machine. And where damaged bytecode makes Noir's solver panic, the panic is printed before our message.
