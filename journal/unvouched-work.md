# Work that no proof vouches for, and work that is done twice

Only proved runs are still sampled. Any other is [now replayed in full](bugs/false-steps-are-paid.md#large-runs-the-full-replay).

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

## The whole procedure

[The market's guide](../docs/market.md#work-that-no-proof-vouches-for) has the short form.

A verified proof vouches for its `used` answers. Each chunk's sums of its helpers are not in the proof, so the leader checks the one combination of them that the sum-check uses, and fails the attempt if that is false.
The proof also vouches for a `redone` answer whose chunk passed blame's checks, with the commitments that the proof has. Nothing vouches for other `redone` answers, or for a run that ends unproved.

So before such a receipt the leader *audits* the run. It draws one of each worker's unvouched answers, dear steps more often than cheap ones,
and replays it. The draw is made after the run has ended, and no worker can foresee it. A new leader draws again.

- If the answer is false, the worker is convicted, as for any lie.
- If it is true, the worker's lines keep their credit.
- If it cannot be replayed, another is drawn.

Before any sample, it replays each request to which the run's attempts got different answers, unless the convicts' lies explain the difference. Up to its first lie that changed a challenge,
a failed attempt asked what the proved one did. So this convicts whoever changed the challenges, even if a convict's lie hid that from blame. Each such replay convicts another key.

A later lie is never asked again, and a convict's lie in the same chunk hides it from the checks. So in each chunk that failed one, the audit puts the convicts' answers right, and checks the chunk again.
If it still fails, the other answers are replayed, which convicts another key. If it passes and the run was proved, they are paid with no sample.

Most of those true answers are in the proof. Where they are not, the leader computes the convicts' steps of the chunk or the others' steps, whichever cost less. So for each failed attempt it computes
at most what the convicts themselves were asked, and at most half of any chunk in which nobody else lied. No job waits for that, but the run's receipt and other audits do.

If a run ended during its blame, and the leader then changed, the audit finishes that blame.

A `redone` answer of a proved run is drawn last, and is paid even if it is not sampled, if its chunk passes every check on the true wires.
It can be false only if its worker foresaw the challenges, which takes every other chunk's answers.

So a worker that sends only garbage is never paid. One that fakes a tenth of its work is convicted about one time in ten that it is sampled.
A proof vouches for sums, so errors that cancel exactly are paid unless something else fails. They leave the proof as it would have been.

Every worker whose pay depends on a sample gets one. Audits run one at a time, so a tenant who keeps cancelling can keep the leader busy with one replay, and no more.
A sample counts as its chunk's rows, and each tenant has an allowance of 2^24 rows, which refills at 2^15 a second. The tenant with the most allowance left is audited first.
Answers that are paid without a sample get one only while the allowance lasts, and at most one for every eight chunks. A new leader starts with full allowances.

## Audits today

A verified proof vouches for its `used` answers, and for a `redone` answer whose chunk passed blame's checks, if the helper sums of its attempt cancel. Nothing vouches for other `redone` answers, or for a run that ends unproved.

Before such a receipt the leader *audits* the run. It first replays the chunks that fail a check. A false answer convicts its worker.

- **In a run with no proof,** it then replays every answer, so no false one is paid. That costs what the workers spent. Unless it is under a core-second, it uses only idle time, on at most a quarter of the leader's cores, and a new leader goes on where the last one stopped. So the receipt of a large run can take minutes, or longer on a busy leader, and that of a later proof of the same batch follows it.
- **In a proved run,** it draws one of each worker's unvouched answers, costly steps more often, and replays it. No worker can foresee the draws. A true one leaves the worker its credit. Errors that cancel exactly are paid, since they leave the proof valid.

The audit also [finds liars who hid behind a convict](bugs/liar-hides-behind-a-convict.md), and finishes any blame that a change of leader cut short. No job waits for it, but the run's receipt does.

Audits run one at a time. Each tenant has an allowance of 2^24 sampled rows, which refills at 2^15 a second, and the tenant with the most left is audited first. Replays on idle cores hold up no audit, and go to the tenants in rotation.
A run keeps its journal and its witness until then. So once 256 to 1,024 of a tenant's runs wait for idle cores, by their size, its new jobs stay queued until one has been replayed.

## Audits that lack an input

A damaged key is recalled from any worker that has it, now or later. The run's receipt waits for it, and so does that of a later proof of its batch or statement.
The run's workers keep a slice until the audit, and its recall lasts at most 30 s. After that only an unproved run's receipt waits for the same witness.
A slice that only gives errors holds up its own run's receipt for at most a day, and then counts as lost.
