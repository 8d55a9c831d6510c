# The proof system: what is taken, and what differs

**The problem.** One proof of 2^25 gates, made by hundreds of machines that are not trusted, verified by Ethereum.
That asks for little traffic a worker, few barriers, wires that cross machines freely, a way to name a liar, and
BN254 with Keccak. [docs/protocol.md](../docs/protocol.md) is the result.

**What was read.** Cirrus's abstract, public summaries of HyperPianist, Pianist and Hekaton, and the documentation
of logUp in kimchi, gnark and Plonky3. The papers' full texts were not to hand, so descriptions below stay at that
level. The figures and faults of the two peers come from building and running their code before this project began
(Cirrus f807846, HyperPianist 4024bbb; 2^20 gates, 8 one-core workers, a shared Xeon).

## The family

| | its idea | taken | left |
|---|---|---|---|
| **HyperPlonk** (ePrint 2022/1355) | Plonk's gates on the Boolean cube: sum-checks instead of FFTs | the gate, and the zero test by `eq(z, x)` | the product argument, and the extra sum-check that brings its several points to one |
| **PST** (TCC 2013) | KZG for many variables: one quotient a variable | the commitment, in the Lagrange basis so that a chunk needs only its own points | |
| **Pianist** (2023/1271) | Plonk in two variables, one numbering the machines | machines as extra variables; commitments that add | FFTs on each worker, and a setup shaped by the number of machines |
| **HyperPianist** (2024/1273) | Pianist made multilinear: linear work, logarithmic traffic | the distributed sum-check and opening; wiring by fractions | it trusts its workers |
| **Cirrus** (2024/1873) | distributed HyperPlonk with a universal setup, which looks for a liar only once a proof fails | optimism; checking each worker's opening, then its evaluation | a failed check as the verdict |
| **Hekaton** (2024/1208) | a separate proof for each piece, aggregated; shared wires become checked memory | wires as reads of addressed memory | aggregation: the proof depends on the cut, and Cirrus reports being 7 times faster |
| **logUp** (2022/1530) | multisets compared as sums of `m / (β + a)` | the whole wiring argument | |

## What differs, and why

1. **The proof does not depend on the cut.** A chunk's variables are bound first and every message is a plain sum.
   So any worker can take any step of any chunk, and two answers can be compared byte for byte.
2. **Wiring by address and multiplicity, not by permutation.** As fractions, a permutation has six denominators a row
   (degree 7, or two helper columns). A fixed signed multiplicity needs three: degree 4 with one helper. The price
   is six fixed columns for three, all of small integers. A grand product would need a value at a shifted point and a
   running product across chunks. A GKR argument would save the helper's MSM, one of five, for about 150 barriers
   (an estimate) where we have 21 or fewer. Barriers are what stragglers multiply, so the MSM stays.
3. **One sum-check and one opening.** Gates, wiring and the helper's sum share a sum-check, so all 15 columns are
   needed at one point. The proof at 2^20 is 5,856 bytes, against HyperPianist's 10.0 KB and Cirrus's 13.1 KB.
4. **Public inputs are reads.** The verifier adds its own fraction for each. There is no column of public inputs and
   no sum for the prover to claim.
5. **A failed check finds a chunk; only a replay convicts.** A tenant's bad witness fails the same checks with every
   worker honest.

## The peers' faults, and what excludes each here

| fault | here |
|---|---|
| Cirrus's verifier accepted wrong public inputs | they start the transcript *and* fix the first claim |
| Cirrus's verifier accepted broken wiring when the prover claimed a product of 1 | the verifier computes the expected sum; the proof has no field for it |
| HyperPianist leaves its helper's commitment out of the transcript (from reading) | `Transcript::helper` takes the commitment and returns `α, z`; there is no other way to get them |
| both draw the batching challenge before absorbing the evaluations (from reading) | likewise `Transcript::evals` for `λ` |

Plonky3's notes on logUp added one that the textbook bound omits: where a denominator is zero the helper is
unconstrained. It doubles the wiring's term in our bound, and is why the chunk function refuses such a request.

## Small choices in the bytes

- **Six values a round, though five would do.** `s(1)` follows from the claim. Sending it costs 32 bytes a round (640 at
  2^20), and lets a failure name its round and lets a chunk's message be checked and added without context.
- **Uncompressed points.** They cost 768 bytes at 2^20. Ethereum would pay for a square root for each.
- **No header on a proof.** It is calldata as it stands. The key carries the version, and the transcript hashes the key.
- **One hash a challenge.** 256 bits reduced to 254 are uneven by a factor of 1.14 at worst, a fifth of a bit of 225.
