# A ninth upload for a batch was given an earlier one's deadline and slices

**Found by.** An independent tester of the coordinator.

**How it showed.** Eight uploads of a batch broke off after a slice. The ninth asked for an hour, and its job failed after the two seconds that an earlier one had asked for.
With another witness it got `conflict` each time. If the eight were of other statements, even the first unpublished batch got `queue_full`.

**Cause.** To bound a batch's uploads, opening a ninth gave back the stalest of the same statement. But an upload is more than its statement.

**Fix.** That mechanism is gone, and every call opens a new upload. The bound is now [on the tenant](leftover-upload-pushed-out.md), and on [what it has stored](uploads-outrun-the-collector.md).

**Test.** `an_upload_owes_nothing_to_those_that_broke_off_before_it`, in the API tests.

**Cost.** A client that keeps crashing sends its slices anew each time.
