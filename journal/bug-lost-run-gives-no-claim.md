# No claim stands for the accepted work of a run that a restore has lost

**Still open.** A fix failed.

**How it showed.** A job that was submitted after the backup was live when the disk was lost. Its workers held `accepted` notes and no payslip. Another run proved the batch, and `claim` listed the first as `without_receipt` for good.

**Found by.** An independent review of the clients.

**Cause.** Only a payslip could show that a run will get no receipt, and only a payslip or a receipt has costs.

**What was tried.** A proof's receipt follows those of its batch's other runs. So we took a run for lost if the market had another run's proved receipt of its batch, and priced its answers by that one.
An independent review showed that this paid lies: that receipt may be of the history that the restore lost, and the claim's run may be live, with garbage in it that nobody has checked yet. That is worse than work that is visibly unpaid, so it was undone.

Notes that name their history and costs could tell a lost run from a live one. That was not tried: workers and markets of earlier versions would call such a note badly signed, and a lost run's answers would still be unchecked.

**Test.** `accepted_work_of_a_lost_run_is_owed` in `crates/service/cli/tests/operator/earnings.rs` is expected to fail.
