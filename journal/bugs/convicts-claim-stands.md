# After a restore, a convict's claim for its garbage stood

**How it showed.** A run ended a second time after a restore. A worker sent garbage in it, got its `accepted` notes, and was convicted. The market's first receipt had no line for those answers, so `claim` said that the liar was owed their cost.

**Found by.** An independent review of the clients.

**Cause.** A lie is accepted like any answer, and `claim` read only the run's first receipt.

**Fix.** An accepted answer is owed nothing if any receipt of the run in the market's files, or any payslip in the claim, forfeits its worker or leaves that answer `unchecked`.
If the restore lost the forfeiting receipt before the market read it, and the liar leaves out its payslip, only the verdict shows the lie. So `claim` reads verdicts among those files too.

**Test.** `an_accepted_answer_that_another_receipt_of_its_run_does_not_credit_is_owed_nothing` in `crates/core/protocol/src/claim.rs`, and `a_verdict_voids_a_claim_for_accepted_answers` in `operator/earnings.rs`.
