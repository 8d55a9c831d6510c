# A restore could publish a cancelled job over a published batch

**How it showed.** A store of format 6 had lost both copies of a job's record. A backup had an earlier job of that batch, which the tenant had since cancelled and replaced. After the upgrade and `restore --from --accept-loss`, the cancelled statement was proved and published.

**Found by.** An independent tester of the fixes.

**Cause.** [A fix](format-6-with-a-lost-record.md) took the backup's value of any lost record, even one that the sum had just shown to be old.

**Fix.** Such a value is taken only for verdicts, revocations and receipts, which are written once. A job is given up, and its tenant sends it again.

**Test.** `a_backups_earlier_job_does_not_take_the_place_of_one_that_format_6_had_lost` in `store/tests/sealed/`.

## The same in format 7

**How it showed.** The tester of that fix found its twin. The bucket's marks were older than a damaged metadata store. `restore --accept-loss` took their value of each unreadable record, and so brought back a cancelled job.
Of two sound copies of a job that differed it took the first, which could do the same.

**Fix.** Where the sum does not vouch for the records, a job that is unreadable, or whose copies differ, is given up and named. But a proved or skipped job never changes. So one that is final in either copy, in the older mark or in the backup is kept, and also replaces an earlier value in the store.

**Tests.** `store/tests/sealed/`: `nor_does_the_earlier_job_of_a_bucket_that_was_put_back` and the next. `api/restoring.rs`: `of_jobs_that_only_old_marks_have_a_final_one_is_kept_and_a_replaced_one_is_not`.

**Cost.** The tenant had to send such a job again even if the older value was its latest. It now [comes back as failed](two-old-copies-revive-a-job.md), so `retry` is enough.
