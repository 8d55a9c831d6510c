# False steps were paid in runs with no proof

**Found by.** An independent test of the fleet, whose three randomized runs paid 38 false steps, all in unproved runs, and left one of 437 liars without a verdict.

**How it showed.** A worker lies in one chunk, and its job is cancelled before a check can show that. The worker is paid unless its one sample is that answer.

**Cause.** The audit drew one answer of each worker, however cheap the others were, and left nearly all of the tenant's allowance unused.

**Fix.** The audit of an unproved run replays whole chunks in a random order, within half of what is left of the allowance. A chunk is built once for all its answers. With a full allowance that is every answer of one attempt at 2^21 rows. Each worker still gets one sample beyond that.

Our first fix replayed up to 256 single answers, which covered only about 32 chunks. It also passed over a worker's answers in chunks that blame had cleared, if the worker had others.

| option | why not |
|---|---|
| Replay every answer | A cancel would make the leader compute a whole proof, which the requirements forbid. By the workers' CPU, that is two minutes of a core for 2^25 gates and over an hour for 2^30, and every other audit would wait. |
| Pay only what was replayed | Honest workers would lose nearly all their pay for a cancelled job. |
| Have the fleet repeat the answers | The tenant would pay twice for a job that it has cancelled, and colluders agree. |

**The trace.** Those runs' logs were not kept, so we made runs of the same kind on real processes. They had two cells, six honest workers, four liars at a time with 16 or 17 kinds of lie, and kills of workers and of the leader. Over half of the jobs were cancelled at a random barrier. Every worker logged what it signed, and each paid line was held against that log.

| build | jobs | liars | convicts | false steps paid |
|---|---:|---:|---:|---:|
| dd873cc | 209 | 110 | 110 | 45 |
| our first fix | 607 | 165 | 163 | 0 |
| this one | 792 | 313 | 313 | 0 |

All 45 were in cancelled runs, and their signers were convicted for other runs. The two liars without a verdict were `grab` rogues. The timelines show every request in which they lied as `lost`, so the leader had taken none of those answers. The first test's one such liar may have been the same, but that can no longer be told. No honest worker was convicted.

**Cost.** Such an audit takes longer, and other audits queue behind it. The allowance still holds each tenant's further samples to about a tenth of a core.

**Still open.** In a larger run, or once the allowance is spent, a false answer may still be paid. A commitment that was never opened can be checked only by computing it again. So one of three things must give: all honest work is paid, no false work is, or the leader never computes a whole proof.

**Tests.** `no_answer_is_safe_from_the_sample` required that some seeds let the liar go, which was this bug. It now requires that none does, and `nor_is_one_among_a_thousand` follows it. `nor_is_one_among_more_than_an_audit_replays` is expected to fail. The lab's checker now compares each paid line with its worker's log, in every proved or small run.
