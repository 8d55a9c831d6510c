# False steps were paid in runs with no proof

**Found by.** An independent test of the fleet, whose three randomized runs paid 38 false steps, all in unproved runs, and left one of 437 liars without a verdict. We did not trace those cases one by one.

**How it showed.** A worker lies in one chunk, and its job is cancelled before a check can show that. The worker is paid unless its one sample is that answer.

**Cause.** The audit drew one answer of each worker, however cheap the others were, and left nearly all of the tenant's allowance unused.

**Fix.** After those samples, the audit of an unproved run replays up to 256 more answers at random, within a quarter of what is left of the allowance. That is every answer of most runs of up to 32 chunks.

| option | why not |
|---|---|
| Replay every answer | A cancel of 256 large chunks would make the leader compute a whole proof. |
| Pay only what was replayed | Honest workers would lose nearly all their pay for a cancelled job. |
| Have the fleet repeat the answers | The tenant would pay twice for a job that it has cancelled, and colluders agree. |

**Cost.** Such an audit takes longer, and other audits queue behind it. The allowance still holds each tenant's further samples to about a tenth of a core.

**Still open.** In a larger run, or once the allowance is spent, a false answer may still be paid.

**Tests.** `no_answer_is_safe_from_the_sample` required that some seeds let the liar go, which was this bug. It now requires that none does. The test after it is expected to fail. The lab's checker now compares each paid line with its worker's log, in every proved or small run.
