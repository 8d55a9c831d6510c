# A second receipt that a restore had lost was paid twice

**Found by.** An independent test of [second receipts](unchecked-work-is-never-paid.md).

**How it showed.** A restore lost both receipts of a run, and brought the run back. The claim for the second was paid. The run then ended again with those lines earned, and `tally --paid` paid them too: 91,039 for work worth 72,094.

**Cause.** Only `claim` knew that the two names are of one run.

**Fix.** `tally` and the market's books set off what was paid for a lost second receipt against the run's receipt, less what that leaves unchecked. The books do so for a recovered payslip too.

**Cost.** One more entry in the books for each run that they know without a receipt.

**Tests.** `a_lost_second_receipt_is_paid_once_though_its_run_ends_again`.
