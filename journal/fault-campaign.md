# The fault campaign

[docs/fault-campaign.md](../docs/fault-campaign.md) has the promises and the results. This is why
the checker has its shape, and where it was wrong.

## Rules, not a search

A general linearizability checker would have to guess what happened inside the service (proving,
deadlines, shared proofs) and when each unanswered call took effect. More than half of all calls get
no answer, mostly because they are aimed at followers. It was not tried. A batch's status shows its
number of tries, so its history has a version that must only grow, and every step of it needs a
cause among the calls. Those rules run in seconds on 88,000 calls, and name the two lines that clash.

## Seeing a challenge leave too early, from outside

Comparing the challenges that workers saw cannot show it. Honest answers are unique, so a leader that
dies before its write is followed by one that derives the same challenge. It would take a liar and a
crash within the same few milliseconds. So the campaign holds the orders back, freezes two etcd
members, and lets the orders go: answers made in that outage cannot be durable, and no worker may see
the next barrier. With the bug planted, this rule fired 36 times.

## Checks that were wrong

Each replacement was run on the first record, and still finds the two real bugs in it.

1. *Every published batch that cost an attempt has a receipt that says "proved".* Batches with one
   statement race, and the losers take the winner's proof. Now each such batch has some receipt, and
   each statement has exactly one that says "proved", which also rules out paying for it twice (639647f).
2. *A submission sent again never starts a try.* The documents promised both the same failure again
   and, for a proved statement, the same bytes under any batch number. They now say that the proof
   wins, and the check allows one more try only if it is proved with no work (639647f).
3. *A convict earns nothing in any try of that job in which it logged a lie.* On a busy machine, jobs
   with a deadline of one second were tried dozens of times, and 255 lines in two records credited lies
   in tries that had ended before any check and before the verdict. A signed receipt cannot be taken
   back, and these say `proved: false`. Now the check takes the try from the evidence, and adds the
   job's proved try whether or not the convict lied in it. "A liar earns nothing for that job" thus
   holds only for a market that does not pay for unproved tries. On its first run the added half
   found a third real bug, the work on a rival upload.

An [independent review](reviews/README.md#the-promises-after-the-last-fix) found that 2 and 3 had given up more than they had to, and
added a rule to each.

## A wrong guess

With fencing removed, the expected sign was a stale answer. The loudest was that a deposed leader's
late write left a journal that no successor could read. The campaign at first took a service that
never came back for its own failure, and stopped without a verdict. That is now a broken promise.

## The checker's rules in full

| name | promise | how the record is checked |
|---|---|---|
| Verified | A proof reported done verifies, for that exact statement. | Every proof ever returned is verified. Its public inputs must be those submitted for that batch, and those of its status. A submission is acknowledged only with a job of its own statement. |
| Blame | A worker is faulty only on evidence. A slow, dead or cut-off one never is. | Every bundle is replayed, must name what its verdict names, and must be a request on which that worker logged a lie. Nobody is listed as faulty with no verdict, or as anything else after one. Each failed proof has a convict of its own, and no job takes more attempts than its barriers and two. The feed never changes. |
| Survival | An acknowledged job survives, and ends in a proof or a failure with a reason. | No batch is missing after it was seen. Each failure has a reason and a cause in the record: a cancellation, a bad witness of that very kind, or a short deadline that had passed. Too many attempts are a cause only where the simulator has lowered the limit. A lost witness is a violation, unless its reason names a slice or key that was damaged while the batch was open. From 250 ms after a short deadline, no leader shows the job live in two calls of which one is after the other. Three minutes after the last fault every batch is published or skipped, and its proof can be fetched. |
| SameResult | The same statement gives the same bytes, with no new work. The same failed submission gives the same failure. Another statement cannot take a live or proved batch. Proofs and skips are final. | A statement has one proof, under any batch number, and costs no attempt once it was seen proved. A proof that cost none comes from a batch that did the work. A run has one statement and one result. Each run needs a retry, a different submission or a proof from elsewhere, and a run before it that could fail. Each conflict needs a rival. |
| Order | Proofs are published in batch order. A held batch names the one that holds it. | After a batch is seen published, by status, proof, list or page, no earlier one is seen open. Nothing is published before every earlier batch was sent or skipped. |
| Freshness | No answer is stale, from any coordinator. | A batch's runs and stage, a tenant's next batch, and the length of each feed never go back. |
| Challenges | Replies are durable before a challenge made from them leaves. A second challenge follows only a verdict. | In the workers' logs, a step has no more challenges than one and one for each convict who lied in that run, nor than one and one for each earlier lie of theirs. While etcd has no quorum, no job passes a barrier that was asked in that time. |
| Quorum | With no quorum nothing is acknowledged or answered, and the service resumes by itself. | No call that lies within such an outage gets an answer. After each fault a coordinator leads within a minute, with nothing done but restarting what was stopped. |
| Receipts | A run has one signed receipt, no work is credited twice, and a convict earns nothing for the run of its lie, or for any that ends after its verdict. | Signatures, an unbroken chain of numbers and digests, no reader told of a fork, one receipt a run, one credit for each chunk and barrier, one paid proof for each statement, nothing for a convict in the run of its evidence, in that job's proved run, or in a run that was seen open after its verdict, no forfeit without a verdict, no `unchecked` line unless a witness or the run's journal was damaged, `unchecked` for such a convict only if that run's own witness was damaged and the simulator saw the receipt stored before the verdict, and no pay for unproved work to a worker whose every answer was a lie. The feed never changes. |
| Damage | Damage is reported as the service's own fault, with its key, and ends with its remedy. | Each lost witness, and each refusal that speaks of damage, names a key that had been damaged by then. No call is refused for damage after the last fault. The other checks hold as they are, but for two things that the documents allow: a batch may start one more run for each time that a leader failed it for a damaged slice or key, as the leaders' logs show, and a run whose journal was damaged has a receipt of its own. |

Quorum, and the outage half of Challenges, need the faults' exact times, so they are checked only if those are in the record, as `run` puts them.
Promised elsewhere and **not checked here**: that no work is repeated after a crash
(`crates/service/cli/tests/crash_points.rs`), the full queue, the stream of events and tenants' isolation (`crates/service/cli/tests/api`),
old disks and backups (`crates/service/lab/tests/stores`), [records with no sound copy](../docs/fault-campaign.md#damage-one-case-at-a-time), quotas, turns in the queue and the time left to a job
under a new leader (`crates/service/coordinator/tests/core`), and every figure about speed. No cut in `run` lasts the eight
seconds after which a leader gives way to a standby: `crates/service/cli/tests/api/cut_off.rs` tests that, as did [the records on separate machines](runs/campaign.md#longer-faults-on-separate-machines).

## The load

Each tenant keeps several batches under way, out of order. Batches are sent twice, raced against rival statements, given bad witnesses or short deadlines, and cancelled, retried and skipped. A watcher reads from all coordinators a hundred times a second, so a frozen leader wakes to calls that were sent after its successor's writes.
