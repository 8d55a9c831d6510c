# Archived proofs and evidence can fill the bucket

**Found by** an independent reading of the limits. It is fixed for skips and repeated statements, and open for evidence. New proofs can now be [deleted and bounded](../deletion.md).

**How it shows.** These are single runs on one coordinator with embedded stores, on a busy machine. Its memory stayed under 200 MiB, and honest jobs went on.

| who | does | the bucket grows by |
|---|---|---|
| A tenant, on 64 connections | skips 300 batches a second | 0.06 MB/s |
| The same | names a proved statement 76 times a second | 0.5 MB/s |
| 200 strangers, with `--open-admission` | sign junk, and return with new keys | two bundles for each job of eight chunks, 2.4 MB each |

**Cause.** Proofs, receipts and evidence are kept for good, and no quota counts them.

**Fix.** Skips and repeats cost their tenant nothing, and no fleet sets their pace. What the archive holds for them is now counted, in the record of the tenant's floor. Each counts as two copies of at least 4 KiB.
Past `--storage-quota-mib`, further ones get `forbidden`. By default that takes 33 million. A new statement is never refused for it, nor is a repeated call, or the skip of a job that has passed a barrier.

**Cost.** The floor's record gains a number at its end, which earlier versions ignore. They, and a restore that moves the floor, start the count again.

**Why the rest has no bound.** Every proof is kept for good, so a bound on proofs must one day refuse an honest tenant. Each has a receipt, by which the operator can bill it.
Every liar is named with evidence that is kept for good, and no worker can keep a newcomer out. With free keys a liar cannot be told from a newcomer until it has lied. So each new key gets a request, and each can earn a bundle.
Any bound gives up one of those promises.

We built three bounds and kept none. Each ran on real processes, with a quota of 1 MiB and a circuit of 2^9 gates.

| tried | result |
|---|---|
| Count every archived batch in the quota | The archive stopped growing. An honest tenant that sent one new statement at a time got `forbidden` for batch 146, and nothing that it can do frees that room. |
| The same, but let the first unpublished batch in, as is promised | That tenant was never refused, and its archive passed 3 MiB as before. |
| Ask no stranger after four convictions | Four rogues with throwaway keys left 0.5 MiB of evidence in 147 jobs, against 18 MiB. But we then replaced the two honest workers with new ones. The next job had no proof after 60 s, against 0.7 s without the rule. |

| option, weighed and not built | why not |
|---|---|
| Pace batches that need no proof | A tiny circuit's real proofs come about as fast. |
| Let that rule for strangers lapse after a time | The evidence then grows more slowly, and still has no bound. |
| Share one second copy of each key among bundles | A bundle shrinks to about a third, and the total still has no bound. |

The operator can revoke the tenant's token, or use `--market`.

**Tests.** `a_tenant_that_repeats_one_statement_cannot_fill_the_bucket` in `cli/tests/api/exhaustion.rs`. The one after it is expected to fail.
