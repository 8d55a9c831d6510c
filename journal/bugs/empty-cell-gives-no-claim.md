# A run that a new cell had lost gave no claim

**Found by.** An independent test of the market.

**How it showed.** A cell's feed was empty in the backup, and the market had dropped its oldest file of another cell. The claim for the lost run did not stand.

**Cause.** Our [fix of paid claims](paid-claim-stands-again.md). The `closed` note of an empty feed names no receipt, so `claim` wanted receipt 0 of every cell.

**Fix.** It looks only at the run's cell. A payslip names that, and a `closed` note now has it in its unused `batch`. A new field would not do, since a worker of the last version drops it, and so breaks the signature.

**Cost.** None.

**Tests.** `a_run_that_an_empty_feed_has_lost_needs_no_old_file_of_another_cell`.
