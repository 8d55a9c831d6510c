# A fourth upload for a batch dropped one that had durable slices

**How it showed.** A slice was answered for. After three more uploads were opened for its batch, its own was `not_found`.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** A batch kept its three freshest uploads, whatever they held.

**Fix.** The ledger notes an upload before any of its slices is answered for, and a new leader takes every upload for such a one. Those are never pushed out.
Refusing further uploads would have kept out a client that keeps crashing, so [only the tenant has a bound](upload-handed-back.md) on those.
A call that names no upload, and whose own was pushed out, gets `unavailable` in place of `not_found`.

**Test.** `no_number_of_rivals_pushes_out_a_slice_that_was_answered_for`, in the API tests.

**Cost.** A batch can have many uploads, where it had three. They count against the quota until they expire.
