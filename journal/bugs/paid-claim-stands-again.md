# A claim that was paid in full stood again

**How it showed.** A claim was paid in full after a restore. Its run was live again, and ended unproved. `tally` set the claim off against that receipt, and the same claim then stood for as much again.

**Found by.** An independent review of the clients.

**Cause.** A payslip is compared with the receipt by three measures, and under one an unproved receipt is worth nothing. The paid claim was always reduced by all that the receipt earns. So those lines used up the claim, and were claimed too.

**Fix.** Under each measure the worker counts as having the greater of the receipt and the paid claim.

**Test.** `a_claim_that_was_paid_in_full_does_not_stand_again_however_its_run_ends` in `crates/service/protocol/src/claim.rs`.
