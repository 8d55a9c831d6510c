# An upload was gone although a slice of it was answered for

**Found by.** The check of the promises (P30), once, with `--seed 90420 --minutes 6 --pace 2`.

**How it showed.** Another statement took an upload's batch, and the leader changed. The upload, which had durable slices, was then `not_found`.

**Cause.** A tenant kept 32 uploads of final batches, and each new upload abandoned the stalest beyond those, whatever it held. A tenant at its quota kept none.
The stalest is rarely in use, which is why it was seen only once. But a new leader gives all uploads the same age, so it abandoned one at random.
The record of that run was lost. This is the only path in the code that ends such an upload before it expires, apart from its own `submit` and a damaged spool file.

**Fix.** An upload with a slice that was answered for is never pushed out. The bound is kept by refusing new uploads: a tenant may have 1,024 in all, and 1,536 for its first unpublished batch.
A `submit` that is refused because the batch is final ends its upload, so a client that loses a race leaves nothing behind.

**Tests.** `a_slice_that_was_answered_for_outlasts_its_batch_and_its_leader` and `a_tenants_uploads_are_bounded_…`, in the coordinator's `quota.rs`.

**Cost.** Such uploads count against the quota for up to `--upload-expiry`.

## The first batch was then refused

A tenant that left 1,536 uploads with slices was refused even its first unpublished batch. So were its slices, once such uploads held twice its quota.
We first argued that no fix exists: answered slices must stay, the first batch must be let in, and the stores must not fill. But only the acknowledgement needs an answer for the slices.

**Fix.** Beyond those limits the first batch gets an upload that answers for no slice: its calls list none. So it can be pushed out like any empty upload, of which a batch has three, and it ends with its leader.
Its slices wait only for the collector.

**Cost.** Such an upload cannot be resumed. A command of dd873cc that slices the witness itself takes the empty list for an error, where it used to be refused.

**Tests.** `the_first_batch_is_let_in_however_many_uploads_it_has_left`, and `the_first_batch_is_proved_though_leftover_uploads_hold_twice_the_quota`.
