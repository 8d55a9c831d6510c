# A restore could publish a cancelled job over a published batch

**How it showed.** A store of format 6 had lost both copies of a job's record. A backup had an earlier job of that batch, which the tenant had since cancelled and replaced. After the upgrade and `restore --from --accept-loss`, the cancelled statement was proved and published.

**Found by.** An independent tester of the fixes.

**Cause.** [A fix](bug-format-6-with-a-lost-record.md) took the backup's value of any lost record, even one that the sum had just shown to be old.

**Fix.** Such a value is taken only for verdicts, revocations and receipts, which are written once. A job is given up, and its tenant sends it again.

**Test.** `a_backups_earlier_job_does_not_take_the_place_of_one_that_format_6_had_lost` in `store/tests/sealed.rs`.

## Still open

The tester of this fix found its twin in format 7. If the bucket's marks are older than a damaged metadata store, `restore --accept-loss` takes their value of each unreadable record, and so can bring back a cancelled job.
No fix has been tried. Giving up every such job would also drop those that the older mark has as published, so the restore should keep only final ones. `nor_does_the_earlier_job_of_a_bucket_that_was_put_back` is expected to fail.
