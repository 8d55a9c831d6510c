# A market paid a claim, and then the receipt of the same run

**How it showed.** After a restore, another run took the number of a payslip's receipt, so the worker's claim stood in full. The payslip's own run was live again, and ended.
`tally` counted its receipt, since no receipt of that run had been paid. The same claim also stood as often as it was made.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** A market's books held only receipts, so nothing knew that a claim had been paid.

**Fix.** What `claim --json` prints goes into the books beside the receipts, and `tally`, `claim` and `receipts --resume` read it there. A claim that was paid is set off
against the run's later receipt, and against later claims.

A first version left the worker out of that receipt. An independent tester showed that it then got nothing for the work that it did after the restore.

We did not make the claim wait until its run cannot end again. No receipt says that, and the true claim of a run that the restore lost would never stand.

**Test.** `a_claim_that_was_paid_is_not_paid_again_by_a_later_receipt_or_claim` in `crates/service/cli/tests/operator/earnings.rs`.

**Cost.** A market keeps one more file for each claim that it pays.
