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

So each bound wire is a polynomial in `X` plus a sum of fractions with constant weights. The polynomial's coefficients are sums of free wires. Where two such sums are multiplied, a new wire is defined as their product. [Long products](#products-at-points) take a shorter way. A fraction may be multiplied only by a constant.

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

## Rules that save rows

These came after [the review](reviews/gnark.md). [gnark-rows](gnark-rows.md#fewer-rows) has what each gains.

### Products at points

Polynomials of limbs are not multiplied until their sum is needed. The sum `Σ kᵢ·Pᵢ·Qᵢ` may then go by the method of Toom and Cook: new wires for `Pᵢ(t)`, `Qᵢ(t)`, their products and the sum at each of a few points `t`, and Lagrange's polynomials to get back to coefficients.

**The claim needs no change.** Every new wire is still *defined* as a product of sums of older free wires, and the equations are still the assertion's coefficients. Only the way to write a coefficient differs. With the definitions put in, it is the same polynomial in the file's wires, since a polynomial of degree below `n` is fixed by its values at `n` points. The points are constants, and no challenge.
The check knows nothing of points. It works out the new wires and compares both sides at a random `X`, as before.

### Tables

The claim uses one fact of a lookup: each read `R` is an entry of its table `T`. So the rows may require anything that implies it. Each read has at most two *cells*, a wire and a table of the rows.

| the rows require | why `R ∈ T` | why an honest witness passes |
|---|---|---|
| `v ∈ T`, where `v` is `R` or is defined as `R` | At once | At once |
| `w ∈ S`, where `S = {e ∈ T : α·e + β ∈ T}` | For `R = w`, as `S ⊆ T`. For `R = α·w + β`, by the definition of `S`. | It is used only if this lookup reads both `w` and `α·w + β`. Without that, `w = 1/4` could be honest for the read `4w`. |
| `a ∈ A` and `b ∈ B`, where `b` is defined as `R − a` | Every sum of an entry of `A` and one of `B` is an entry of `T`. | Every entry of `T` is such a sum, and the tenant looks `a` up. |

`a` is the first new wire that nothing defines. A prover may choose it freely, and the argument holds for any choice. It is in no constraint of the file.
The halves are guessed from the order in which gnark writes a table of two bytes, and then `T[i] = A[low bits of i] + B[the others]` is tested for every `i`. That gives both inclusions. A table with carries fails it, and stays whole.

**The check** does not know these three cases. At its random point it confirms that a read is `α·(the sum of its cells' wires) + β`, with `a` drawn like any free wire. It then goes through every choice of the cells' entries, and requires an entry of `T`. It takes the wires and entries from the very lists that the conversion gets.

### Order, and sums that repeat

The order of constraints decides only which share a window. `differences` is a pass of the quintic conversion. Its one move is to add a multiple of one equation to another, which [that conversion's check](../docs/quintic.md#the-check) follows.

### What was tried against them

Four gadgets were added to the drawn systems, one for each new way to multiply or to read. A test confirms that each takes its shortcut.

| | result |
|---|---|
| 600 drawn systems with a planted witness. A planted short limb passes one of its two reads. | All are rejected by the importer, and by the rows alone. |
| Every value from 0 to 69 in a split table of 16 entries, with every `a` from −70 to 69 | The rows pass exactly the entries. |
| The forger of every cell, on 15,000 damaged systems with tables that split or narrow, or nearly do | All 8,648 forgeries were true statements. 1,218 had a split table, and 847 a narrowed one. The test keeps 1,000 systems. |
| The null space of the rows' Jacobian against the reduced system's, and their reads and tables | No larger, for 300 drawn systems and six of gnark's. With one equation dropped, it noticed 82 of the 300. |
| Six faults, planted one at a time with the import's check off: halves that are not tested, a half that is not read, a narrow table that is too wide, the whole table in its place, a point too few, a wrong factor in `differences` | Each fails at least four tests, and at least three that pin no digest. |

The forger of every cell fills rows one at a time, so it does not reach products at points. Those have the check, the planted witnesses and Noir's forger.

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
