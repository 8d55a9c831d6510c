# A tenant's spans had a quota and a share of their own

**How it showed.** Two independent reviews found it by reading. Spans are the jobs of a tenant `NAME.spans`, and each limit went by that name.

**Fix.**

| limit | now |
|---|---|
| The storage quota | A witness that waits for a span counts twice, so the copy always has room. A rival call's second copy is refused if it does not fit. A failed span lets go of its copy, and a new leader abandons half-made ones. |
| Bytes that wait for deletion | They count under the tenant's own name. |
| Turns | Where the turns of a tenant and of its spans overlap, the next turn of each is put off by as much. |
| `--tenant-cores` | Spans are granted what their tenant leaves. |

Kept witnesses could fill half of the room that keys left, and now fill four ninths. With the default quota that is 36 plain witnesses of 2^25 gates, where it was 41. With `--only`, half as many batches can wait as before, if the quota is what limits them.

| not chosen | why |
|---|---|
| Count the copy only when it is made | Waiting batches fill the quota, and then the span that would free them is refused. |
| One line of turns for both | A batch would wait behind its tenant's span, which can be 32 times its size. |

**Tests.** `the_quota_holds_the_waiting_witnesses_and_one_copy_of_them` and the next two, in the coordinator's `core` tests. `a_tenant_and_its_spans_have_one_share` in the scheduler's, and `a_tenant_and_its_spans_have_one_limit_of_cores` in those of `capacity`.

**Left.** The limits on the leader's memory, for slices and for transfers, still go by name. A tenant has one span at a time.
