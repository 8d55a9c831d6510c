# A slow write was sent twice, and brought a deleted blob back

**How it showed.** `an_interrupted_repeat_never_harms_a_blob` failed now and then on SeaweedFS. Its set-up writes one blob and deletes it, and that blob was there afterwards. Sometimes the write got a 500.

**Found by.** A run of the test suite on 5b42e6e. Who ran it was not recorded.

**Cause.** A write that took over a second was sent again to the same endpoint. One of the two was acknowledged, and the other landed after the delete. The 500 came while SeaweedFS's volume server had not yet joined.

**Fix.** No endpoint is sent a request while it is still working on it: see [the slow link](slow-link-fails-transfers.md). The set-up waits until SeaweedFS takes a write.
With several endpoints a write can still land late, as the collector has always assumed.

A write is now [repeated again](one-lost-request-holds-a-tenant.md), and the delete waits for the attempt that lost.

**Test.** `the_attempt_that_was_only_slow_undoes_no_later_change`, in the lab's `stores/transfers.rs`.
