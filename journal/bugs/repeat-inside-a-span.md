# A repeated statement inside a span stopped the relay

**Found by.** An independent test of the relay.

**How it showed.** Batch 6 repeated batch 1, and the span had batches 5 to 8. No rollup can take that, so the relay exited, and the new batches had to be sent again. It took only `span --only`, or the manual's remedy for a damaged proof.

**Cause.** A repeat was a span by itself only if it took the earlier batch's proof. A spanned batch has none, and the archive did not even list its statement. [The relay's earlier fix](repeat-stops-a-relay-of-spans.md) covers only repeats at a span's start.

**Fix.** The next span ends before any repeat, and the repeat is then alone. The ledger compares with its own jobs, and the spans' record lists the batches that repeat archived ones. The archive's record of a spanned statement is an empty proof, which a real one replaces.
At first a backup left those records out. `backup` and `restore` now make them from the jobs.

**Not chosen.** The relay could post such a span's new batches by their own proofs. But under `--only` they have none, and a rollup that settles through the registry would still be stuck.

**Cost.** One more field in format 9, and two more small blobs for each spanned batch. A tenant whose batches all have one statement gets spans of one batch under `--only` too.

**What is left.** A tenant that names a span's batches itself may still include a repeat.

**Test.** `a_batch_that_repeats_a_statement_is_a_span_by_itself`.

## What format 8 archived

A statement that format 8 spanned and archived has no such record, so its repeat went unnoticed after the upgrade.

**Fix.** Before a leader first shows a tenant its next span, it reads the jobs that an earlier format archived, and keeps the spanned statements in memory. A job's seal names its format. The leader reads 32 jobs at a time, and stops when none of them is old.
A job with no sound copy is left out, since it must not stop the spans. If all 32 reads fail as in an outage, the spans go on too, and the next call tries again. A repeat of a job that could not be read can thus be missed.

**Not chosen.** Writing the missing records would save later leaders nothing, unless a new record said that all are there. That changes the format.

**Cost.** For each tenant with spans, each leader reads one blob for every batch that was archived before the upgrade, and up to 64 more. That tenant's spans wait meanwhile. We did not time a large archive.

**Test.** `so_is_a_repeat_of_what_format_8_spanned_and_archived`.
