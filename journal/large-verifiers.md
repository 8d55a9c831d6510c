# A verifier that is too large for one contract

**The problem.** `contract` wrote 37 KB for a halo2 SHA-256 and 51 KB for our own Poseidon gadget, and said nothing. Ethereum allows 24,576 bytes.
About 9 KB is the verifier itself. The rest is the key, which holds the relation, and the code that is generated for the relation.

Both ways out keep the key in contracts of its own, and read it with `EXTCODECOPY`. A relation that fits is written as before, so plain gates pay what they paid: 529,388 gas at 2^25 rows.

| | |
|---|---|
| **the relation as data** | `Verifier` interprets the key's nodes in a loop of assembly. Nothing is generated, and up to 47 KB one transaction deploys it all. |
| **the code in parts** (kept) | The generated statements go into further contracts. Each is called with a frame of memory, and returns it. |

Gas of a whole transaction, under powers of tau, from `cargo test --release -p shardproof-conformance cost -- --nocapture`:

| | as data | in parts | |
|---|---:|---:|---:|
| the Poseidon gadget | 1,502,507 | 1,112,161 | 0.74 |
| the same, eight witnesses | 9,513,562 | 6,522,098 | 0.69 |
| an 11 by 11 matrix of constants, just too large to be whole | 612,169 | 530,562 | 0.87 |
| 40 by 40 | 2,337,881 | 1,268,847 | 0.54 |
| 1,770 products and no constants | 2,700,315 | 1,342,526 | 0.50 |

An interpreted node takes about 250 gas, and a compiled one 36. Deployment is simpler as data, but it happens once, and verification happens for every batch.
The interpreter is in 631d385, and was removed in bcddb46.

**The parts are our own bytecode,** of ten opcodes. Had solc compiled them, their hashes would depend on its version and settings, and the constructor could not
check that it was given the right contracts. A wrong part could accept any proof. Their sizes are exact too, so each is filled to the limit.
The same statements are written as Yul for a whole contract, and every valid, tampered and forged proof of the conformance suite is also tried on a split one.

**What we had wrong.** The first version was the interpreter alone, on the guess that calls between contracts would eat the gain. A cold call takes 2,600 gas,
which is twelve interpreted nodes. And size was not the only trouble with a wide row: each of its 80 cells costs 6,500 gas for each witness, in any form.

On anvil, with Osaka's limits on code and on gas (`cargo test --release -p shardproof-halo2 -- --nocapture`):

| | witnesses | gas |
|---|---:|---:|
| the Poseidon gadget, in parts | 1 | 1,095,217 |
| the SHA-256 gadget | 1 | 746,221 |
| halo2: range checks | 2 | 596,709 |
| halo2: Poseidon in halo2-base | 2 | 518,895 |
| halo2: a Poseidon hash a row, in parts | 2 | 2,118,823 |
| halo2: an ECDSA signature | 2 | 642,237 |
| halo2: every other feature | 2 | 664,111 |

The halo2 SHA-256 that showed the problem is not among our tests, and was not tried again.
