# A repeated statement inside a span stopped the relay

**Found by.** An independent test of the relay.

**How it showed.** Batch 6 repeated batch 1, and the span had batches 5 to 8. No rollup can take that, so the relay exited, and the new batches had to be sent again. It took only `span --only`, or the manual's remedy for a damaged proof.

**Cause.** A repeat was a span by itself only if it took the earlier batch's proof. A spanned batch has none, and the archive did not even list its statement. [The relay's earlier fix](repeat-stops-a-relay-of-spans.md) covers only repeats at a span's start.

**Fix.** The next span ends before any repeat, and the repeat is then alone. The ledger compares with its own jobs, and the spans' record lists the batches that repeat archived ones. The archive's record of a spanned statement is an empty proof, which a real one replaces.
At first a backup left those records out. `backup` and `restore` now make them from the jobs.

**Not chosen.** The relay could post such a span's new batches by their own proofs. But under `--only` they have none, and a rollup that settles through the registry would still be stuck.

**Cost.** One more field in format 9, and two more small blobs for each spanned batch. A tenant whose batches all have one statement gets spans of one batch under `--only` too.

**What is left.** A statement that an earlier version spanned and archived has no such record until a `restore --from`, so its repeat is not noticed. A tenant that names a span's batches itself may still include a repeat.

**Test.** `a_batch_that_repeats_a_statement_is_a_span_by_itself`.
