# A tenant's first unpublished batch could be refused

**Found by.** An independent review, by reading.

**How it showed.** The manual says that this batch is always let in. It got `queue_full` in two cases:

1. 256 of the tenant's failed or cancelled runs still had their journals. Unsolved runs counted too, and they may keep theirs for ever. So damage could lock a tenant out for good, and refuse the very witness that would have solved them.
2. The archive was about 1,100 of the tenant's batches behind.

**Cause.** Both refusals bound the metadata store, and some bound is needed. Cancelling and retrying one batch leaves a journal each time, and naming a proved statement ends a batch with no work.

**Options.**

| option | verdict |
|---|---|
| Drop the bounds for this batch. | One tenant could [fill etcd](tenant-fills-etcd.md) again. |
| Refuse with `unavailable`, or let the call wait. | It is the same refusal under another name. |
| **Acknowledge the batch, and delay the step that makes more records.** | Chosen. |

**Fix.** In the first case the job is durable and `queued`, but has no run until receipts have come, like a job that follows a twin. Cancelling it leaves no journal.
Unsolved runs no longer count. A receipt that waits for a lost witness stops waiting while its tenant is held back, since the run that would bring the witness waits for that receipt.

In the second case the batch is proved, and is published once the archive has moved. Until then it stays the first unpublished batch, so the tenant has at most one record more than before.

**Tests.** The three in the core's `first_batch.rs`. The first replaces `a_tenant_is_held_back_while_its_runs_wait_for_receipts`, which required the refusal. It requires the bound on journals, and that later batches are refused.

## A skip at the archive's limit

A *skip* of the first unpublished batch still got `queue_full`.

**Tried and undone.** We recorded it like a proof. An independent test then had the next batch refused, though all before it were shown as final.

**Something must wait.** A tenant can submit, cancel and skip without end, and each such batch has a record that must be kept. So while the archive takes none, a bounded store cannot accept all three calls.

**Fix.** The call now waits for the archive, so a lag costs only time. If the archive takes nothing of that tenant's for five seconds, the answer is `unavailable`, as for any other call that needs a failing bucket. That is still a refusal, and clients repeat it as they did the other.

**Test.** `a_skip_of_the_first_unpublished_batch_waits_for_an_archive_that_lags`. `the_first_unpublished_batch_can_be_skipped_though_the_archive_takes_nothing` is expected to fail.
