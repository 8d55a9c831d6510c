# Spans left batches out, and `span` exited with 0

**Found by.** A review of spans, and two independent tests on real processes.

**How it showed.** There were three ways. The API took a span that passed over a published batch which was not kept. After `--off`, a plain `span` started at the first unpublished batch. And `--from` could not go back into a span that `--off` had cancelled.

**Cause.** The record did not say where the proved spans end. The code guessed that from the latest plan, which may never have been proved, and from the kept witnesses.

**Fix.** The record has that end, its `reach`. A span must start at the first batch after `next_batch` that is not skipped, and the leader reads the archive to tell. After `--off`, spans go on from the reach.

**Also tried, or left.** A record of format 8 takes the start of its latest plan for the reach. If that plan was never proved, `--from` cannot go back before it.

**Cost.** One more field in format 9. After `--off`, each batch in between is now a span by itself, unless `--from` says otherwise.

**Tests.** `both_laws_hold_in_every_order`, and `a_span_passes_over_an_archived_batch_only_if_that_was_skipped`.

That fix first took `--from` back by itself: after `span --from N` and `--off`, the next `span` began at the end of the proved spans. An independent review found that. It now begins at N, as `batches_that_were_left_out_stay_so_when_spans_go_off_and_on` shows.
