# A batch that was given up cut a restored span short

**Found by.** Following a lead that `next_batch` can name a batch which a restore has given up.

**How it showed.** A span had batches 0 to 6. The records were put back to before it, and batches 0, 2 and 3 were given up. `GET /v1/spans` then said that the spans end after batch 0, so the others that survived were due to be covered again.

**Cause.** The leader [finds such a span's batches by their statements](spans-after-a-restore.md). It stopped at a lost one, whose number of witnesses it cannot know.

**Fix.** It goes on with the next batch that was not given up, at each place in the span where that one's statement fits. The batches from there count as covered only if they match the span to its end.

**Cost.** After such a restore, one listing for each run of lost batches, and at most one hash for each witness of the span.

**No bug.** `next_batch` may still name a batch that was given up, as it may name a skipped one. It is the first batch after the published spans. `next` says where the next span starts, and `span --until` goes by that too.

**Tests.** `a_span_that_survives_a_restore_keeps_its_batches_behind_those_that_were_given_up` failed before. `spans_reach_past_a_batch_that_was_given_up_before_another_comes` passed before too.
