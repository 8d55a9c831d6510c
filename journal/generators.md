# Generators and the circuit file

**The problem.** A benchmark sends a fresh 2^25-gate batch for every job, from the machine that it is measuring. So a batch must take seconds and little CPU,
in any order of batch numbers, and the rollup's batches must still chain. All figures are from a 32-core machine that was busy with other work (load 10 to 47).

| 2^25 gates | circuit: wall, CPU | circuit and one witness: wall, CPU | peak memory | circuit file |
|---|---|---|---:|---:|
| `rollup` | 1.3 s, 6.4 s | 2.9 s, 12.2 s | 181 MiB | 9.7 bytes a gate |
| `bits` | 1.3 s, 5.5 s | 2.3 s, 7.5 s | 80 MiB | 8.9 |
| `random` | 9.5 s, 56 s | 9.5 s, 87 s | 1,156 MiB | 146 |

(`/usr/bin/time shardproof generate --kind KIND --gates 2^25 --batches 0`, then `1`. `random`'s equal wall times show how noisy the machine was.) A rollup of 2^27 gates took 3.3 s and 57 MiB
to write, and 5.8 s to read on one thread.

## Any batch, without the ones before

Replaying random transfers makes batch `b` cost `b` batches. Instead the *states* are drawn from the seed and the batch number, and the
transfers are their differences: accounts trade in fixed pairs and take turns to pay, so nonces have a closed form as well. The price is that the same accounts
trade in every batch, which a prover cannot tell.

Merkle updates look serial, since each changes the next one's siblings. But that dependence is only a lookup. All updates climb one level together: the
lookups in order, then the hashes in parallel. The tree is hashed by the `light-poseidon` library and the gates are ours, so a satisfied witness also shows that
the gates compute circomlib's Poseidon.

`random` is serial in the same way. Its rows come in waves, sixteen to each doubling, and read only earlier waves, so at most the last
sixteenth of the earlier rows is out of reach. It alone keeps its witness in memory, as it must for reads from anywhere.

## The first version spent most of its time in the kernel

At 41d7f2f a rollup witness took 22 s of CPU, 16 of them system time, and 858 MiB. Even `bits`, which computes next to nothing, took 7 s.

- Each transfer was built with the `Builder`, gates and all, and the gates thrown away: 176 bytes a gate beside a value's 32, freshly mapped each time.
- 32 threads wrote to one file, and the kernel's lock on it spins.

With a builder that keeps only values, and a mutex before the write, the witnesses take 5.8 s and 2.0 s of CPU. Both changes went in at once; `bits` had only the second.

## Small rollups

Poseidon as a leaf's hash would put the smallest rollup above 3,000 gates, and tests want 2^10. Fewer rounds would make the circuit unsound. A leaf is
therefore its balance and nonce packed into one element, which is sound only because *both* are range checked: with a free nonce, any balance fits any leaf.
Poseidon takes 632 gates here, with its matrices as they are. Sparse matrices would fit more transfers, but a benchmark counts gates.

`bits` is not SHA-256: one block of that is 107,730 gates, too coarse for small sizes. The real one is proved in the circom tests.

## The file

A gate is 172 bytes as it stands, which is 23 GB at 2^27. Each block of 4,096 gates names its distinct selectors once and writes addresses as
steps, which gives the 9 to 10 bytes above with no compression library. `random` cannot shrink: four of its selectors are random. Storing a generator's seed in place of its gates
would have, but then benchmarks would register a kind of circuit that no tenant has.

## What the generated rollup proves

A leaf is `balance + 2^64·nonce`, and a node is circomlib's Poseidon of its children. A transfer proves the sender's leaf,
debits it and steps its nonce, then proves and credits the receiver's in the tree that results. The amount, the nonces, and the
balances before and after are checked to have 64 bits, so no money is made and none is overdrawn. **There are no signatures:** the circuit shows that
transfers are valid, not that owners asked for them. Anyone who knows the state, as workers do, can prove any transfer, so it must not guard money.

A transfer takes `899 + 2546·depth` gates, so the least rollup has 900. The depth is the one from 20 to 32 that fills `N` best.
At 2^25 that is 500 transfers at depth 26, with 0.02% of the gates left over.
A smaller circuit has one transfer in the deepest tree that fits; below 3,446 gates that is a single account, paying itself.
The gates left over keep squaring the new root.
