# A worker whose record was moved away missed payslips

**How it showed.** An owner moved `earnings.jsonl` away, as the documents advise, and restarted the worker during a job. That job's payslip never came.

**Found by.** An independent review of the clients.

**Cause.** The worker's place in the feed was only in that file. With no place, payslips start at the next receipt.

**Fix.** The place has a file of its own, `earnings-place`. That of an earlier version is taken from its record at the first start.

**Test.** `the_place_in_the_feed_stays_when_the_record_is_moved_away` in the worker's `record.rs`.
