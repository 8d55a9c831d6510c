# From R1CS to gates

**The problem.** Tenants pay by the gate, and moving the witness is most of a large job's time. circom gives constraints
`A·B = C` with sides of any length. The conversion decides both the number of gates and how many values have to travel: a variable that first
appears in column `c` with `qo = −1` is derived by the worker, and any other is *given*. The bar was snarkjs's Plonk
conversion, which sums each side in a chain and adds a gate for each public value.

## Fewer gates

| circuit (`tests/circom`) | snarkjs | no gate a public value; `C`'s terms in the factors folded | and recent factors reused (**kept**) |
|---|---:|---:|---:|
| Poseidon path `--O1` | 2,406 | 2,404 | 2,404 |
| Poseidon path `--O2` | 9,914 | 9,688 | 9,068 |
| SHA-256 `--O1` | 108,018 | 107,730 | 107,730 |
| SHA-256 `--O2` | 142,909 | 142,078 | 105,398 |
| EdDSA `--O2` | 22,924 | 22,572 | 19,090 |
| sum of 3,000 terms `--O2` | 6,188 | 6,188 | 3,126 |

The middle column is the same code with `sums.insert` in `circom/convert.rs` taken out.

**A wrong guess.** Reuse was written for Poseidon, whose `x^5` has one sum as a factor three times. It saves 6% there. It pays on
*bits*: `--O2` replaces one bit of a decomposition by the sum of all the others, and `b·(b − 1) = 0` then has that long sum twice. That is 26% of
SHA-256. On `--O1` it saves nothing in these circuits.

The table of sums is emptied at 2^16 terms, so that memory does not follow the circuit and a gate does not reach far back into another chunk.

**Not tried.** Finding common parts of different sums. Poseidon at `--O2` has 3.8 times the gates that it has at `--O1`, because circom has
multiplied out the matrices, but compiling with `--O1` undoes that for nothing.

## Fewer values to send

In a linear constraint any variable can take column `c`. Giving it to one that no gate has had yet costs a flag a wire:

| given values | wires | the highest wire in `c` | a new wire in `c` (**kept**) |
|---|---:|---:|---:|
| Poseidon path `--O1` | 2,090 | 1,105 | 336 |
| Poseidon path `--O2` | 974 | 245 | 241 |
| SHA-256 `--O1` | 30,977 | 22,255 | 11,118 |
| EdDSA `--O2` | 4,987 | 4,004 | 2,242 |

These count the circuit as one chunk. For the same reason a product with a long `C` is a product and then a linear constraint, where snarkjs sums `C`
first; the gates are as many.

## Exactly the same witnesses

Each new variable is a function of earlier ones, so the argument is two lines (`circom/convert.rs`). The holes are elsewhere:

- **Wire 0.** Gates take it to be 1, so no gate would notice a witness that says otherwise. Opening a witness checks it.
- **Unused cells** have multiplicity 0, so a cheating prover may put anything there. The tests' checker puts garbage in them.
- **Custom gates** are sections of their own, and the format says to skip unknown sections. That would drop constraints silently, so they are refused.
- **A public input in no constraint** still needs a cell, or the verifier's read of it has no answer. One gate carries three.

`tests/r1cs.rs` compares the two meanings on 600 tiny random systems and all 81 witnesses of each over −1, 0, 1, and demands the same first failing constraint.

## Speed

SHA-256's constraints repeated 100 times (664 MB, 8.9 million gates) were converted and read back in 3.1 s on one thread of a busy
machine. So it stays serial, which reuse and the choice of `c` both want.

## Rows of the test circuits

In `plain`, a linear constraint of `k` variables takes `max(1, k − 2)` rows. A product takes one row, and one more for each variable after the first in each of its three sides.

| `tests/circom` | constraints | plain rows | rows of six | snarkjs 0.7.6 |
|---|---:|---:|---:|---:|
| Poseidon Merkle path, `--O1` | 2,084 | 2,404 | 2,084 | 2,406 |
| the same, `--O2` | 968 | 9,068 | 2,916 | 9,914 |
| SHA-256 of one block, `--O1` | 31,264 | 107,730 | 39,868 | 108,018 |
| Baby Jubjub key and EdDSA, `--O2` | 4,989 | 19,090 | 7,028 | 22,924 |
| a sum of 3,000 terms, `--O2` | 64 | 3,126 | 830 | 6,188 |

`cargo test --release -p shardproof --test circomlib -- --nocapture` prints the last three columns. In those layouts, prefer `--O1`: `--O2` has fewer constraints but longer ones.
In `quintic`, Poseidon and SHA-256 take as many rows under either, to within 3%.

## Addresses

| address | variable |
|---|---|
| 0 | circom's constant, which must be 1. No gate reads it. In a cell, 0 means "unused" |
| 1 … p | the public values, each with at least one cell |
| up to the witness's length | private values |
| beyond | partial sums of the circom conversion, each defined by its first row, with the coefficient −1 |
