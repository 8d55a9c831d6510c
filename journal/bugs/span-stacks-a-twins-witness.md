# A span stacked the bad witness of a twin

**How it showed.** In [a check of the promises](../runs/promise.md#plain-faults-and-overload-together-on-04d9da7b), two spans of proved batches failed as `inconsistent_witness`, against P14.

**Cause.** A batch's witness was kept whenever the batch got a proof. But a batch can take the proof of another with the same statement, when it follows that twin or is retried. Its own witness may then be anything.

**Fix.** Only the witness whose run made the proof is kept. The twin is a span by itself, as the manual said.

**Test.** `only_the_witness_that_made_a_proof_is_kept`, in the coordinator's `core` tests.
