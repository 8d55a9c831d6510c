# The product in assembly, kept sums and late checks

A tester who wrote none of it read and ran b7e06f56, beside 97384387 and 507f417b, on a busy machine with IFMA.
**No wrong answer, false conviction or lost pay was found.**

## [The AVX2 product](../scheduled-products.md)

- Each bound in `column.rs`, `routines.rs` and `limbs.rs` was worked out again by hand, and holds. The closest is 7.96u of 8u. The registers, the stack's alignment and the spills were read too.
- The assembly was called directly and compared with big integers: 32 million products over both fields, with limbs at and near `±(u + 4)`, and a third as many sums of products and small integers. Every result was right and tight.
- The kernels compile for aarch64 Linux and x86-64 macOS. That was with Rust 1.94 and `cold_path` enabled, and nothing was run there.
- Twelve benchmarks covered all eight kinds of circuit, with markets, liars and a failover of two cells. Workers and coordinators had different kernels, different builds or both. All 80 proofs verified, the 64 that `--check-local` allows were equal, and blame was exact.

## [The prover](../around-the-msms.md)

| tried | result |
|---|---|
| Two circuits of one size in turn, with field elements at the edges of limbs, and lanes all of 0, 1 or −1 | 24 proofs have the bytes of 97384387's. Workers had AVX2, one of them 32 MiB, and the tenant each kernel |
| Four circuits on one worker, with 64 and 512 MiB | The same proofs. The peak went from 172 to 174 MiB, and from 222 to 290 |
| The leader killed at its fifth barrier and replaced: from 97384387, from 507f417b, and back to 97384387. Old workers under new leaders | Each run kept its 10, 12 or 11 barriers, in one attempt, with the same proof. No `earnings` showed a shortfall |
| A tenant submits the slices of five false witnesses through the API | One job failed, and blamed nobody. Four got the true witness's proof, byte for byte, since slices leave most wires out |

Kept sums omit the unused cells, which is right only if those hold zero. No shard that decodes lets a slice or a step write them.

Both replaced tests are as strict as before. One pins eleven barriers exactly, and the other five exact decisions where it had one.
An MSM's patience is tested only when a step starts, so it can be passed by one pause, of at most 0.2 s.

## [The tenant](../two-cores.md)

- Ten false witnesses, on all three kernels, failed with the constraint or value that 97384387's `prove` names. False inputs named the first that was false, with a tape and without. Each number then took its true batch.
- `submit` was killed between its slices and its check three times, once with the leader. Each true batch then took one attempt. The abandoned upload stays until it expires.
- A first batch on one core switched to its tape, and had 97384387's proof. A cache that older builds had filled gave the same proofs.
- A cancel with a retry, and a span after a false witness, ended in valid proofs.

Not tried: a processor that really lacks IFMA, restores, the length of an MSM's pauses on real workers, and many batches at once from one client.
