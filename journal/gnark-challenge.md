# Removing gnark's challenge

**The problem.** gnark's range checks, emulated fields and SHA-2 call `api.Commit`. The prover commits to some wires, a hash of that becomes the value of a wire `X`, and later constraints use it.
Our proofs have no such step. Imported as it is, `X` would be a private wire, and a prover could choose it to make any product of limbs come out as it liked.

## The options

An earlier trial measured these, on gnark 0.16.3.

| option | result |
|---|---|
| Compile with a builder that cannot commit | SHA-2 and emulated fields panic. Only range checks fall back to bits. |
| Hash the committed wires in the circuit | One signature takes 2,750,318 constraints in place of 185,198. |
| Give our proofs a challenge after a first commitment | Eight signatures: 1,726,680 rows and 17 CPU seconds. Three verifiers change, and a span needs a commitment for each witness. |
| **Require the identities that the challenge tests** | Eight signatures: 941,768 rows and 11 CPU seconds. Nothing else changes. |

That trial's prototype was not sound, and this entry is about making it so.

## The removal

Wires older than `X` are *free*. So is a newer one that first appears in a constraint with no *bound* wire. `X` is bound. The constraints are taken in the file's order.

1. A constraint with no bound wire is **kept**.
2. One that has a bound wire, and exactly one term with a wire that is newer than `X` and has not appeared, **defines** that wire, which becomes bound.
   - If the term is in `C`, the wire is `(A·B − the rest)/c`.
   - If it is all of one factor, the wire is `C` over the other factor. `C` must have only free wires, and the other factor must be `α·X^k + v`, where `α` is a constant other than zero, `k ≥ 1`, and `v` has only free wires.
3. One with no such term **asserts** that `A·B − C` is zero.
4. Anything else is refused.

So each bound wire is a polynomial in `X` plus a sum of fractions with constant weights. The polynomial's coefficients are sums of free wires. Where two such sums are multiplied, a new wire is defined as their product. A fraction may be multiplied only by a constant.

An assertion becomes an equation for each coefficient, and a lookup for its fractions. Each fraction is a *read* `w/(X^k − v)`, or an *entry* `f·m/(X^k − e)`, where `w`, `f` and `e` are constants and `m` is a wire, its *count*.

## Why it is sound

**Claim.** Let `u` satisfy the reduced system. Then there are counts such that, for every `x` but a few poles, the bound wires can be given values that satisfy all of the file's constraints with `X = x`. Neither `u` nor the counts depend on `x`.

Choose the counts first. Each read's value is an entry `e` of its table, since `u` satisfies the lookup. Give one entry of that value the count `−w·(reads of e)/f`, and any duplicate the count 0. The assertion's fractions then cancel for every `x`.
Now take the constraints in order.

- A kept one has no count and no bound wire, and `u` satisfies it.
- A definition has a wire that no earlier constraint has, and can be solved for it. For a term in `C` that is plain. For a quotient, the denominator is a polynomial in `x` that is not zero whatever `u` is, so it has at most `k` roots.
- An assertion's polynomial has only coefficients that `u` makes zero, and its fractions cancel.

Every input and every committed wire is older than `X`, and so is part of `u` or is a count. A prover who knows `u` can therefore commit, receive gnark's challenge, and finish gnark's witness. It fails only if the challenge is a pole.
So **whatever is proved here, gnark's verifier would accept.** No probability is lost: the argument goes from the identity to its instances, and not back.

The converse is completeness, and needs gnark's own argument. If a prover passes for many challenges with the same free wires, the identities hold. That is so for an honest witness of gnark's gadgets.
It fails for a circuit that lets a free wire be chosen after the challenge. We then reject a witness that gnark accepts, and never the reverse.

## The conditions, and what each prevents

The prototype lacked the first four.

| condition | without it |
|---|---|
| A table and its reads share one `k` | `1/(X² − v)` cancels no `m/(X − e)`. A false statement is proved. |
| Reads have one weight | Reads could cancel each other, as in a test of a permutation. The lookup would be sound, and would reject honest witnesses. |
| A count is in one term of the whole file | A circuit that also says "entry 1 is read seven times" would lose that. A false statement is proved. |
| A constant read is in the table | A system that nothing satisfies would be satisfied. |
| A count is not public | The verifier has a public wire, though no other constraint does. |
| A count stands in its fraction's constraint itself | With `t = m + X`, the sum `t − X` is the count `m`, which is in one term. Yet `t` may be used anywhere. So a numerator may have no bound wire. |
| An entry is in one assertion | Two sums would share its count, and so say that two lists of reads are permutations of each other. |
| A denominator's leading coefficient is a constant | `1/(a·X)` says that `a` is not zero, and dropping it would lose that. |
| Only a wire newer than `X` becomes bound, and all committed wires are older | A committed wire that depends on the challenge is one that gnark's prover could not choose. |
| A coefficient that is a constant other than zero is refused | Nothing: no witness would be accepted. The refusal says so at once. |
| No hint reads a bound wire | Nothing either. Its outputs would be taken for free, and honest witnesses rejected. |

The reader has conditions of its own, since gnark must see the constraints that we see. gnark finds an instruction by a stored start, and we read them end to end, so the starts are compared. It takes the first five coefficients to be 0, 1, 2, −1 and −2 whatever the table says, so the table must say that.
The count of constraints must be the claimed one. An unknown field of the body, or an unknown kind of instruction, is refused.

## The check

`check.rs` confirms the claim for each import, with no polynomials. It draws `X` and every free wire, and works out the new wires from the reduced system's own definitions. It then evaluates each constraint of the file that was not kept.
A definition is solved numerically. An assertion must miss by exactly `Σ x^d·(equation d's miss)` plus its lookup's fractions. That is an identity of rational functions, so one point shows it. It also finds for itself that each count is free.

**My first design had a hole.** At a random point `a·X` has an inverse, so a removal that dropped `1/(a·X)` would pass. The identity holds, but not at `a = 0`. So the check also tracks which wires are a power of `X` plus something free, and divides only by those.

The trial proposed a check on a witness. That needs a witness at `register`, and says nothing of the witnesses that are not honest. The tests do it as well, on drawn systems.

Values are kept as numerator and denominator, since an inversion for each read would cost more than the rest of the check.

## Linear time and memory

- A sum takes over its longest operand at that wire's last use, so gnark's chains of partial sums are not copied.
- A polynomial has a shift. gnark batches the products of a small emulated field by Horner's rule, with a degree for each product, and a copy at each step would be quadratic.
- All work is charged to a budget of 16 terms for each of the file's. A hashed challenge doubles its degree each round, and ends there.
- gnark's wires keep their numbers, and new ones follow. A kept constraint is then only a place in the file, and messages have gnark's numbers. The price is a `.wtns` file with unused values, which no slice carries.

## What was tried against it

| | result |
|---|---|
| 300 drawn systems, each with a witness planted to hold at one challenge | All are rejected by the importer, and by the rows alone. |
| Noir's forger, 2,400 tries on 60 drawn systems | The rows accept what it finds exactly when the file's constraints hold at a fresh challenge. |
| Leaving out or changing each kept constraint, equation, read and table of a drawn import | The check notices each, but for a kept constraint whose new wire nothing uses. |
| The null space of the rows' Jacobian against the reduced system's, and their reads and tables | No larger, for the signature, one block of SHA-256 and 300 drawn systems. With one equation of the rows dropped, it noticed three of four in the signature, but only 68 of 300 in the drawn ones, whose rows have fewer free wires to begin with. |

**The planted test first failed, and the test was wrong.** Its false products were private wires that nothing else used. The quintic conversion eliminated them, and the statement was true after all. Planted systems now have only public inputs.

| | constraints | kept | new wires | reads | entries | rows |
|---|---:|---:|---:|---:|---:|---:|
| One signature | 185,198 | 43,157 | 34,465 | 111,300 | 8,192 | 138,424 |
| One block of SHA-256 | 166,296 | 14,326 | 8,923 | 20,342 | 131,328 | 145,396 |

## Files that it was not written on

gnark 0.11 to 0.16.3 were then built, and each wrote a circuit of emulated fields and four that must be refused. 0.16.3 also wrote a BN254 pairing, Keccak, products of 4,096 bits, Poseidon2 and GKR.

**One version failed.** I had taken the order of gnark's type tags from the version in the header, as its source suggests. But 0.13.0 has the new order and calls itself 0.12.0, so its files were refused. The tag of the commitments now tells the order.
