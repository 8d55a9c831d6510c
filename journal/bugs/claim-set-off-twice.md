# A paid claim that is given twice is set off twice

**Found by.** An independent tester of the fixes.

**How it showed.** A claim was paid, and its run got a receipt after a restore. With the claim's file named twice among the paid books, the worker got 9,490 of the 15,184 that the receipt credits, and no new claim stood.

**Cause.** Since [a claim is set off by its cost](claim-paid-twice.md), `tally --paid` and `claim --receipts` add up the claims on a run. They were a set before, so a repeat did no harm. A receipt that comes twice still does none.

**Fix.** Two real claims can have the same cost, and a copied file has another path, so neither tells a repeat. Each claim now states `paid_before`, the sum of the earlier claims of its worker on its run.
A later claim therefore never equals an earlier one, and both commands keep claims in a set.

Files of earlier versions have no `paid_before`. Their claims are compared by all their other fields. A second real claim differs from the first in `missing` or `receipt`, unless a payslip with the same number credits exactly twice as much.

**Tests.** `a_paid_claim_that_is_given_twice_is_set_off_once` in `crates/core/protocol/src/tally.rs`, and the end of `a_claim_that_was_paid_is_not_paid_again_by_a_later_receipt_or_claim` in `operator/earnings.rs`.
