# The verifier contract: from 529,000 gas to 470,000

## The problem

Gas is about 95% of what a batch costs. A trace on anvil of one proof of 2^25 plain rows showed where it went.

| | before | after |
|---|---:|---:|
| the transaction and its calldata | 121,212 | 121,212 |
| three pairings, 24 multiples of points, and their sums | 299,250 | 299,250 |
| Keccak | 5,196 | 4,926 |
| two inversions | 8,296 | 0 |
| other code | 95,434 | 44,448 |
| **in all** | **529,388** | **469,836** |

The first three rows are fixed by the proof's format, so the limit is about 425,000.

## What each step gained

| step | gas |
|---|---:|
| Read the proof in the calldata, make the key's sizes and digest constants, write the loops in assembly, take Lagrange's terms in pairs, and invert nothing. Only the inversions' 8,296 was measured apart. | 479,459 |
| Keep the modulus in an immutable. The optimizer copies a constant from the code at each use. | 478,678 |
| One pass over the rounds, with one expression for their range checks. At first the challenges were drawn forwards, and the rounds checked backwards. | 475,423 |
| Mix the opening's six values without a loop. | 474,875 |
| Merge two of the opening's loops, and test for the identity only where it can occur. | 473,713 |
| Unroll the loops over the key's columns and in the opening. | 471,121 |
| The wiring constraint in assembly, and fewer negations in a round. | 469,944 |
| Unroll the mixing of the key's evals, and fold one constant. | 469,243 |
| Roll the opening's loops up again. | 470,125 |
| Keep one more address of the rounds on the stack. | **469,836** |

A public input's code fell from 590 gas to about 160. Its calldata is 512.

**No inversions.** The first claim is read from the first round, and compared as a fraction. The opening's scalar equation is multiplied by `ζ^(m+b+1)`.
Its two openings get the weights `ω·ζ` and `ω²·ζ`. That is as sound as `ω` and `ω²`, since `ζ` is not zero and is fixed before `ω`.

## What failed

With the opening's loops unrolled (3757e434), solc ran out of memory under `viaIR`, which had compiled the old verifier. Those loops square a variable at each turn. Four ways of breaking up that chain did not help.
The loops stay rolled, for 900 gas, and a test now compiles with `viaIR`.

We expected the immutable to save 2,300, and it saved 800.

## Not built

| option | why not |
|---|---|
| Generate the whole verifier as one block of assembly | A prototype took 469,270, with no ABI, for one plain witness alone, and it reverted on a bad point. It would have been a second verifier to keep right. |
| Leave each round's `s(1)` out of the calldata | The prototype saved 13,000. It needs a second format of proof, and gains 400 a batch in a span of 32. |
| Let the precompiles check the points | It saves 2,100, but a malformed proof would burn all the caller's gas. |
| Unroll the rounds | About 1,700, for 7 KB of code. |
