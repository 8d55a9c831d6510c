# False steps were paid in runs with no proof

**Found by.** An independent test of the fleet, whose three randomized runs paid 38 false steps, all in unproved runs, and left one of 437 liars without a verdict.

**How it showed.** A worker lies in one chunk, and its job is cancelled before a check can show that. The worker is paid unless its one sample is that answer.

**Cause.** The audit drew one answer of each worker, however cheap the others were, and left nearly all of the tenant's allowance unused.

**Fix for small runs.** The audit of an unproved run replayed whole chunks in a random order, within half of what was left of the allowance. A chunk is built once for all its answers. With a full allowance that was every answer of one attempt at 2^21 rows. [Larger runs](#large-runs-the-full-replay) came later.

Our first fix replayed up to 256 single answers, which covered only about 32 chunks. It also passed over a worker's answers in chunks that blame had cleared, if the worker had others.

| option | why not, at that time |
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

## Large runs: the full replay

That fix still sampled beyond about 2^21 rows, or once the allowance was spent, so a false answer could be paid. A commitment that was never opened can be checked only by computing it again.
So one of three things had to give: all honest work is paid, no false work is, or the leader never computes a whole proof. We had read the requirements as forbidding the last. They say that of *blame*, for which a job waits. Nothing but a receipt waits for this.

Now every answer of an unproved run is replayed before its receipt, and only proved runs are sampled. A line is paid only if that very answer was replayed, where one true sample used to clear all of a worker's lines.

| question | what we chose | why |
|---|---|---|
| When? | After the audit's trials, in at most about 32 *turns*, in a queue of their own. | Audits run one at a time, so a replay of an hour in that queue would hold up every other tenant's trials. |
| On which cores? | A quarter of them, at `nice` 19, with a memory budget of their own. | A starved thread that held the shared budget would make blame wait. A container's quota counts time at any priority, hence the quarter. |
| Small runs too? | No. One that should take under a core-second is replayed at once. | At `nice` 19 a thread gets 15 parts in 1,039 of a busy core, so a second would become over a minute. The old samples cost more than that second. |
| After a change of leader? | Each turn records its chunks in the run's record, after its verdicts. | Otherwise elections could keep a long audit from ending. |
| In which order? | Tenants in rotation, and each one's oldest run first. | One tenant's cancels must not delay the pay for another's. |

**Lost replies.** A challenge follows from the replies before it, so once those are lost, later answers cannot be replayed. Our first version left them `unchecked`, and an existing test rightly failed: the samples had paid them.
The audit now computes the lost replies again, barrier by barrier, and takes them if they have the recorded digests. If one was a lie, its signer is convicted, and the later lines stay `unchecked`, since only the liar has those bytes. This part keeps no progress across leaders.

**A lost slice** used to cost nobody pay who passed a sample elsewhere, which also paid for lies in that chunk. Its lines now wait for the witness, and are `unchecked` if it never comes.

**What waits meanwhile.** A later proof of the same batch still has its receipt after that audit, which may convict its workers. Those receipts were looked at whenever any task ended, each against every unproved run. They are now looked at once a tick, through an index.
Pages of verdicts do not wait for such a run.

**The bound.** A tenant can cancel faster than any leader replays, and each such run keeps its journal and its witness. So something must still hold that tenant back: see [the brakes](brakes-that-weaken-promises.md#no-job-waits-for-an-audit-open).

**Cost.** The leader spends what the workers had spent on the run: about 25 to 60 core-seconds for a whole attempt at 2^25 gates, and 32 times that at 2^30. That is from the workers' measured CPU. We did not time a replay of that size.

**Tests.** `no_answer_is_safe_from_the_sample` required that some seeds let the liar go, which was this bug. It now requires that none does, and so do `nor_is_one_among_a_thousand` and `nor_is_one_among_more_than_the_allowance`. The coordinator's `audits/replays.rs` has the turns.
The lab's checker compares each paid line with its worker's log in a run of any size, and half of the simulator's seeds replay every unproved run in turns.
