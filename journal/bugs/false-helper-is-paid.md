# A false helper was paid beside a liar at the wires

**Found by.** The simulator's seed 661140094248, which an independent test of the fleet traced and repeated on real processes.

**How it showed.** One worker lied at `wires`. In the same attempt another faked its helper, table and opening. The second got three `redone` lines and no verdict.

**Cause.** A chunk that passed its own checks, on wires that the proof confirmed, was taken to be true. A false helper passed those checks in two ways:

- A chunk of at most eight rows has no rounds, and nothing compared its helpers with its rows.
- At any size, colluders who know every chunk's commitment foresee `α` and `z`. They can then claim the sum that their rounds will have.

The lie at the wires changed all later challenges, so no later attempt contradicted the helper.

| option | |
|---|---|
| Replay one answer of every worker in the failed attempt | It is a matter of chance for a worker with several chunks. It also costs an MSM for each worker, about a third of a proof for each spoiled job. |
| Compute every chunk's helpers | It is certain, but reads the whole witness after each lie at the wires. |
| Test whether the claimed sums cancel | The convict can choose its own sums to hide the other's error. |
| **Compute the true sums of the convicts' failed chunks, and then test that** | Chosen. Only if they do not cancel are the other chunks computed, and that convicts a new key. |

**Fix.** A chunk without rounds now fails the sum-check unless each row satisfies its helpers' constraints. The audit of a proved run weighs each failed attempt's sums, in `accountable`'s `balances.rs`. If the convicts have more chunks than the others, it computes the others' instead.

**Cost.** The audit reads each of the convict's chunks once more, and at most half of the run's. It takes no MSM, and no job waits for it.

**What is left.** If the slices of both chunks are destroyed, nothing can show the lie, and it is paid. Our first version withheld that pay, which also cost honest workers theirs.

**Tests.** `second_liars.rs` in the coordinator's core tests, with chunks of 16 and 1,024 rows. Its liar is the prover's `fixture::false_helper`, which fits its rounds to its helper. That is no rogue of the lab, since a lone process never sees the other chunks' commitments.
