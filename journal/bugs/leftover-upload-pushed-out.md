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

**Still open.** A tenant that leaves 1,536 uploads with slices is refused even its first unpublished batch, until it submits or deletes some, or they expire. So are its slices, once such uploads hold twice its quota. No fix exists.
Each upload is a record, so one of three things must give: that a slice which was answered for stays, that the first batch is always let in, or that no tenant can fill the stores.
They cannot all hold. Let a tenant open upload after upload for its first batch, and send each one slice of fresh random bytes, all within `--upload-expiry`. If each is let in and answered for, the service must be able to give back all those bytes, and no encoding makes that finite.
Handing back an open upload does not escape this, since its slots are taken and the new slice is then refused ([it was tried](upload-handed-back.md)). 5b42e6e kept the second by giving up the first.
The second loses nothing, and harms only the tenant that caused it. `the_first_batch_is_let_in_however_many_uploads_it_has_left` is expected to fail.
