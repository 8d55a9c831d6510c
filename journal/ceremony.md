# The ceremony

**The problem.** Multilinear KZG needs products of 25 secrets, and the public ceremonies have powers of one. So we run our own, on 2^25 points, with
participants who have a laptop and trust nobody. [docs/ceremony.md](../docs/ceremony.md) has the result and its figures.

## Which basis takes contributions

The prover wants the Lagrange basis, so the first idea was to update that directly and have no `finish`.

| | a contribution | at 2^25 |
|---|---|---|
| Lagrange, `τ → s·τ` or `τ + s` | mixes the two halves of each variable: `n·2^(n−1)` scalar multiplications | 12.5 times the next row (counted, not built) |
| monomials, `τ → s·τ` (**kept**) | one scalar multiplication a point | 2,880 s of CPU, measured |

Scaling each Lagrange point by itself does not work: `(1 − τ, τ)` becomes `(1 − τ, s·τ)`, whose sum is no longer 1, and nobody knows the number to divide by.

Monomials need a change of basis at the end. It has the same `n·2^(n−1)` steps, but they are *subtractions*, and it happens once: 27 s on 12 threads.
It runs in a scratch file, in two passes of 16 and 9 variables with 4 MiB tiles, since the table as points is over 2 GiB and grows with the circuit.

## The multiplication

It is nine tenths of a contribution. Every point has its own scalar, so neither an MSM nor a fixed-base table applies. arkworks offers three ways
(2,000 full-size scalars, best of five, one thread of a busy machine):

| | a point |
|---|---:|
| affine point × scalar, the obvious way to write it | 101 µs |
| wNAF, window 4 | 88 µs |
| projective point × scalar, which uses the GLV endomorphism (**kept**) | 74 µs |

Batched affine steps on the vector kernels should be several times faster. That was not built: a participant pays six minutes on 12 threads, once.

## What has to be verified

Checking every contribution's table would cost 2 GiB and half a minute *for each participant*, for every verifier. But only the last table is used, and its
own points in G2 fix it. So the chain is kept in G2 alone, 4 KB a record, and the last file suffices. That would leave a bad table with no author, so each proof
also covers its table's digest, and `contribute` refuses to build on a bad one. The type `Ceremony` exists only for a file that passed.

The table and the setup share one check, "these points are `τ` times those", which takes two MSMs of the table's size in all. Reusing one vector of weights
for every block would need only one. It was left: a verification is under 30 s, and a second argument for soundness costs a reader more than that.

Proofs of knowledge are Schnorr's, on the *previous* point as the base. The pairing form that Powers of Tau uses needs a hash to G2 and shows nothing more here.

## Attacks that shaped it

Each is a test in `crates/snark/ceremony/src/tests.rs`, where the forger makes all checksums right.

- **A factor of zero** has a perfectly good proof of knowledge, and erases everyone before it.
- **A table multiplied by a constant** passes every pairing check. Only `M[0] = G` catches it.
- **A factor of one** is harmless and allowed. But it leaves the points in G2 as they were, so the next proof would still fit with that record cut out, if the challenge covered only the points. It covers the chain's hash.
- **Two errors that cancel** pass a check with equal weights; a pair of them in the setup also leaves every lower level right.
- **A first file with a secret in it** is no danger once somebody honest contributes, but is refused: with no record, every secret must be 1.
- **A fork** that leaves someone out is a valid ceremony. No check of one file can see it, hence `--includes`, and `verify` with two files.

## The construction

`G` and `H` generate G1 and G2 of BN254. A ceremony for `2^n` rows has secrets `τ_0 … τ_{n−1}`, all 1 at the start. A file holds

- the **table** `M[i] = (Π τ_j over the bits j of i)·G` for `i < 2^n`, and
- the **chain**: for each contribution a name, the digest of its table, each `T_j = τ_j·H`, and a proof.

**Contributing.** Draw `s_0 … s_{n−1}`. Multiply `M[i]` by the product of the `s_j` over the bits of `i`, and set
`T'_j = s_j·T_j`. Prove knowledge of the `s_j` as Schnorr does: draw `k_j`, and publish

```text
c = Hash(hash of the chain so far, name, digest of the new table, all T'_j, all k_j·T_j)      z_j = k_j + c·s_j
```

The contribution's hash covers the same, with the proof in place of the last item. Hashes are BLAKE3 with a context for
each purpose and a length before each item (`crates/snark/ceremony/src/chain.rs`); the first one covers `n`.

**Verifying the chain.** Each `T'_j` is in G2 and is not the identity, and `c` comes out again with `z_j·T_j − c·T'_j` in place of `k_j·T_j`.
So a record cannot be altered, moved, replayed in another chain or given another name, and none can be taken out
but from the end.

**Verifying the table.** Its digest is the last record's, `M[0] = G`, and for each `j`

```text
e(Σ ρ_i·M[2^j + i], H) = e(Σ ρ_i·M[i], T_j)        over i < 2^j, with the verifier's own random 128-bit ρ_i
```

By induction on `j` this fixes every point. Earlier tables need no check: only the last is used, and the chain alone ties
its secrets to every participant.

**Finishing** turns each pair `(P, τ_j·P)` into `((1 − τ_j)·P, τ_j·P)`, for each variable in turn. That gives the Lagrange
basis `eq(τ, i)·G`. The setup has it as its top level, and below each level its pairwise sums.

**Verifying the setup.** Its points in G2 are the chain's last, level 0 is `G`, each level is exactly the pairwise sums of
the one above, and the odd points of each level are `τ_j` times the level below, by the same pairing check.

At 2^25 gates, checking the table took 40 s of `contribute`, 30 s of `finish` and 27 s of `verify`, with arkworks' MSMs.

## Why one honest participant is enough

Suppose that one drew their factors at random, and let nobody learn them. Every `τ_j` is then that participant's `s_j` times factors that are not zero, and that the proofs of knowledge show the others knew. Forging with the final setup would thus be forging with one that the honest participant made alone.

The last participant can try many factors and publish the one they like, so the setup is not uniformly random. In the algebraic group model this does not help a forger, who must still break the honest participant's secret.
