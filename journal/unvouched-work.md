# Work that no proof vouches for, and work that is done twice

## Sampling before the receipt

Nothing is checked until a proof fails. So in a run that was cancelled or timed out, garbage looked like work: a market either paid for it, or paid no honest worker there.
The same went for `redone` answers, once blame [stopped replaying every suspect chunk](frugal-blame.md).

| option | why not |
|---|---|
| Replay a fixed share of the answers | The cost grows with the fleet. A tenant who cancels every job of 256 workers would take 8 cores at one in 32. |
| Replay a few, and pay everybody | Most workers who sent only garbage would be paid. |
| Let receipts wait for their share of the leader | The queue, and the witnesses that it holds, have no bound. |
| **Replay one answer of each worker while an allowance lasts, and mark the rest `unchecked`** | Chosen. |

These were argued, and only the last was built. The allowance is for each tenant, or one tenant could leave the workers of all others unpaid.
It is counted in rows, since the state machine has no clock for CPU. A replay of the dearest step took 0.09 s for 2^15 rows on a busy machine, so the refill of 2^15 rows a second is at most a tenth of a core.

We first meant to sample every worker's `redone` answers. By count, with 24 workers and 64 chunks, that is about a tenth of a proof for each spoiled job, and most of what blame may cost.
It is not needed. A chunk that passed its opening and its sum-check did the whole work on the wires that it committed to, and if the final proof has the same
commitments, those were the true ones. Only the other chunks are sampled. That [overlooked a false helper](workers-pay.md#the-two-findings).

A run's record now names its key and its witness, and the witness is kept until the receipt. So a new leader can audit a run whose batch has since been skipped.
At first that was a way round the storage quota, as a test of the quota showed. Now only a run that needs an audit keeps its witness, and at most eight of a tenant wait.

Both limits left honest workers unpaid, and were [removed later](bugs/honest-work-goes-unchecked.md).

**What is left.** The fleet could do the replays. A step's share of the cost comes from the plan's guess, and not from the fleet's timings.

## Batches with one statement

Eight copies in flight cost 3.5 proofs, because each ran until the first was proved. Now the first runs, and the others are recorded as following it,
each with its own witness, since the first witness may be the bad one. On each tick a statement with followers and no run gets one. That rule reads only the
records, so a new leader needs no case of its own. Early work starts on only one of the uploads, or eight copies would still do the first barrier eight times.
With eight copies, a restart and a cancel, a test now finds one proved run, and requests for one batch.

Copies of different tenants are still proved apart, so that no tenant learns what another has asked for.
