# A paid claim that is given twice is set off twice

**Found by.** An independent tester of the fixes.

**How it showed.** A claim was paid, and its run got a receipt after a restore. With the claim's file named twice among the paid books, the worker got 9,490 of the 15,184 that the receipt credits, and no new claim stood.

**Cause.** Since [a claim is set off by its cost](bug-claim-paid-twice.md), `tally --paid` and `claim --receipts` add up the claims on a run. They were a set before, so a repeat did no harm. A receipt that comes twice still does none.

**Still open.** No fix has been tried yet. Two equal claims can both be real, so equal ones cannot simply be dropped. Dropping repeated paths would miss a copied file. Each claim could state what was settled before it.

**Test.** `a_paid_claim_that_is_given_twice_is_set_off_once`, in `crates/service/protocol/src/tally.rs`. It is expected to fail.
