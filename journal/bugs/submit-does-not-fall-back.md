# `submit` was refused a witness that an earlier version took

**Found by.** An independent review.

**How it showed.** With default options and no shards at hand, `submit` ended with `too_large` for a witness that carries over 512 MiB from chunk to chunk.
For a witness of more than half the leader's free disk, it repeated the call until its patience ran out.

**Cause.** The client sends the plain file while it lacks the shards. The new bounds on what the leader slices apply to that way alone, and the client never tried another.

**Fix.** With `--slicing auto`, `too_large` or a third `unavailable` or `queue_full` makes it slice the witness itself, for the same upload.

**Test.** `a_witness_that_the_leader_will_not_slice_is_sliced_in_the_client`, in the API tests. A proxy gives the refusals.

**Cost.** Such a batch waits for the circuit's shards.
