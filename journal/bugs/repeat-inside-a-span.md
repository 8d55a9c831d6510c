# A repeated statement inside a span stopped the relay

**Found by.** An independent test of the relay.

**How it showed.** Batch 6 repeated batch 1, and the span had batches 5 to 8. No rollup can take that, so the relay exited, and the new batches had to be sent again. It took only `span --only`, or the manual's remedy for a damaged proof.

**Cause.** A repeat was a span by itself only if it took the earlier batch's proof. A spanned batch has none, and the archive did not even list its statement. [The relay's earlier fix](repeat-stops-a-relay-of-spans.md) covers only repeats at a span's start.

**Fix.** The next span ends before any repeat, and the repeat is then alone. The ledger compares with its own jobs, and the spans' record lists the batches that repeat archived ones. The archive's record of a spanned statement is an empty proof, which a real one replaces.
At first a backup left those records out. `backup` and `restore` now make them from the jobs.

**Not chosen.** The relay could post such a span's new batches by their own proofs. But under `--only` they have none, and a rollup that settles through the registry would still be stuck.

**Cost.** One more field in format 9, and two more small blobs for each spanned batch. A tenant whose batches all have one statement gets spans of one batch under `--only` too.

**A caller's own range.** At first a tenant that named a span's batches itself could include a repeat, since dd873cc's `span` would have asked for a refused range for ever. That version need no longer run, so such a range is now a `conflict`. `or_if_the_caller_does_not_heed_where_the_next_span_should_end` shows it.

**Test.** `a_batch_that_repeats_a_statement_is_a_span_by_itself`.

## A repeat that replaces a batch

**Found by.** An independent test that held `span`'s call back.

**How it showed.** A batch was cancelled, and replaced by a repeat, after `span` had read its range. The span took it.

**Cause.** Only the advice looked for repeats, and the call names only numbers. A larger batch could likewise make a span too large to post.

**Fix.** If any batch of the range has had several tries, a repeat or an excess is a `conflict`, and `span` reads again. Refusing every repeat would stall dd873cc's `span`, which chooses its own ranges.

**Cost.** That `span` stalls on a range with both, until it is upgraded.

**Test.** `even_if_it_replaces_a_batch_while_the_call_for_the_span_is_on_its_way`.

## What format 8 archived

A statement that format 8 spanned and archived has no such record, so its repeat went unnoticed after the upgrade.

**Fix.** Before a leader first shows a tenant its next span, it reads the jobs that an earlier format archived, and keeps their statements in memory, each with its first batch. A job's seal names its format. The leader reads 32 jobs at a time, and stops when none of them is old.

**Not chosen.** Writing the missing records would save later leaders nothing, unless a new record said that all are there. That changes the format.

**Cost.** For each tenant with spans, each leader reads one blob for every batch that was archived before the upgrade, and up to 64 more. That tenant's spans wait meanwhile. We did not time a large archive.

**Test.** `a_repeat_of_what_format_8_spanned_and_archived_is_a_span_by_itself`.

An independent test of the upgrade found three gaps in that fix.

| how it showed | cause | fix |
|---|---|---|
| Batch 3 was proved before batch 1, which had its statement, and was kept for a span. It landed inside one. | The leader took only the statements of spanned jobs. | It takes those of proved jobs too, and compares the batches' numbers. |
| A repeat waited for its span in a backup of format 8. After the restore it landed inside one. | The restore sealed every job in format 9, so none looked old. | `backup` and `restore` keep an earlier seal. |
| The first copies of old jobs were lost and mended. A later repeat of one landed inside a span. | Mending sealed them in format 9. | A mended copy gets the seal of the sound one. |

A restored service now pays for that reading as an upgraded one does.
The tests are `so_is_a_kept_batch_that_repeats_what_format_8_published_and_archived`, `so_is_one_that_waited_for_its_span_through_a_backup_and_a_restore` and `so_is_a_repeat_of_an_old_job_that_was_mended_from_its_second_copy`.

## An old job that cannot be read

**Found by.** Reading the fix above. It left such a job out, so a repeat of it landed inside a span.

**Fix.** Until the job is read, any batch may repeat it. So each is a span by itself, and the leader logs the job's name. Every call tries that one job again.
A job behind a readable one of format 9 raises no doubt, since its statement has a record. Nor does one that a restore has given up.

| not chosen | why |
|---|---|
| Make no span until the job is read | The rollup would stand still, for as long as the damage lasts. |
| Work the statement out from its span's public inputs | Only the job says which span that is, and how many of its witnesses. |

**Cost.** Meanwhile each batch settles for the gas of a whole proof. Nothing tells the format of a lost job, so a new service pays that too if it cannot read a tenant's very first one.

**Tests.** `so_is_every_batch_while_such_a_job_cannot_be_read` and `or_is_lost_and_not_given_up`, which failed before. `a_lost_job_of_a_later_format_shortens_no_span` holds the other side. A real upgrade from dd873cc with one damaged job showed the bug too, and now gives spans of one batch.

## Still open

A repeat is missed if both copies of its statement's record are gone, and the job is given up or of format 9. A lost bucket does that to the batches that were archived after its backup.

If the job is given up and its span is lost too, nothing is left to compare with. The only safe rule would be spans of one batch for good, which we rejected: one lost record would end a tenant's savings.
If the job survives, the leader would have to read the whole archive to learn that a record is missing. `restore --from` does read it, and makes the record again.

`a_repeat_is_a_span_by_itself_though_the_archive_has_lost_its_statement_for_good` is expected to fail.
The remedy is to rewind to the repeat, and go on without it.
