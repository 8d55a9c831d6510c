# Some verifiers cannot be deployed under `viaIR`

**Found by.** An independent test of circuits and contracts.

**How it showed.** With `keygen --witnesses 8`, the verifiers for `six` and `bits` did not compile, and that for `quintic` had 25,009 bytes. Without `viaIR` it has 14,072.

**Cause.** solc inlines every function that has one caller, so `summand` had more live values than the stack reaches. To make room it works out again, at each use, any value that it knows to be constant. That put the modulus's 33 bytes in 292 places of one verifier.
In a large relation it also kept each stored result on the stack.

**Fix.**

| change | what it stops |
|---|---|
| `wiring` and `evaluate` get a second call, in a branch that is never taken. | "Stack too deep", and 4,400 bytes in one large relation, whose pointers had been moved to memory. |
| The modulus comes from memory where it is used often. | Its copies. Those in the rounds alone took 3,200 bytes. |
| `evaluate` reads its results through another pointer than it writes them. | A failed assertion in solc. |
| `verify` passes no literal weight. | A second copy of `addProof`. |

We compiled nine random relations, each the largest of its kind that is one contract. They took 21,445 to 23,164 bytes, of the 24,576 allowed.

**What failed.** Adding an unknown zero to the modulus made things worse: solc repeated the sum, and one verifier had 42,912 bytes. An assembly block that is not memory-safe stops the inlining, but the unrolled loops then run out of stack.
A function that hides any value worked, but its twelve calls took the proof of 2^25 gates over its budget of 470,000 gas. Splitting verifiers sooner would change how existing keys are deployed.

**Cost.** That proof takes 469,994 gas, up from 469,836. Keys, proofs and deployed contracts are as they were, and so is the choice between one contract and several. All this was measured with solc 0.8.39 at 200 runs.

**Tests.** Those of `evm/via_ir.rs`.
