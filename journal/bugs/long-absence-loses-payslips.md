# A worker that was long away missed payslips

**Found by.** A reading of the manual, which admitted it.

**How it showed.** A run's receipt can wait a day for its audit. If it came more than 64 receipts after its worker had left, and more than 64 before it returned, `earnings` never had it.

**Cause.** The leader read only those two ends of the feed, to bound its reads.

**Fix.** A worker names the runs that it awaits, and the leader reads on until it has found them all. It tells the worker how far it has come, so a broken session does not start again. The worker asks whether runs are closed only afterwards.

Reading everything for everybody would be simpler. But all workers share 40 reads a second, and those that a cell has lent out would never catch up.

**In the same file.** After a restore that put over 16,384 payslips in doubt, the worker forgot the runs that had no payslip at all. It now forgets the oldest of those in doubt.

**Cost.** Two optional fields in the workers' protocol. A worker whose run a restore has lost waits 25 ms for each receipt of its absence, before it gets the `closed` note.

**Tests.** `an_awaited_payslip_is_found_far_from_both_ends_of_an_absence` and `a_restore_that_puts_many_payslips_in_doubt_leaves_an_unpaid_run_awaited`.
