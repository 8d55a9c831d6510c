# The leader logged a loss when nothing was lost

**Found by** two independent tests, of restores and of the clients' record.

**How it showed.** Under `span --only`, a repeat of a spanned statement made the leader log `ERROR carrying on without a value: it is lost`.

**Cause.** The archive notes a spanned statement as an empty proof. Before replacing that with the repeat's proof, the leader tried to read it as one.

**Fix.** It replaces the note without reading it. That costs nothing.

**Test.** `a_batch_that_repeats_a_statement_is_a_span_by_itself` also reads the log, and failed without the fix.
