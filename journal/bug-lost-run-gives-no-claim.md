# No claim stood for the accepted work of a run that a restore had lost

**How it showed.** A job that was submitted after the backup was live when the disk was lost. Its workers held `accepted` notes and no payslip. Another run proved the batch, and `claim` listed the first as `without_receipt` for good.

**Found by.** An independent review of the clients.

**Cause.** Only a payslip could show that a run will get no receipt, and only a payslip or a receipt has costs.

**Fix.** A proof's receipt follows those of its batch's other runs. So if the market has every receipt up to it, and none of the claim's run, that run is lost. Its answers are priced by the costs of the run that proved the batch.
Nothing has checked those answers, so `claim` also reads verdicts, and owes a convict nothing for the batch that it lied in. A liar that was never caught is paid.

**Test.** `accepted_work_of_a_lost_run_is_owed_once_another_run_has_proved_its_batch` in `crates/service/cli/tests/operator/earnings.rs`.

## Still open

If the batch is never proved, the market's files cannot tell a lost run from a live one, and have no costs for it. Notes that name their history and costs would do. That was not tried: workers and markets of earlier versions would call such a note badly signed.
`so_it_is_if_its_batch_is_never_proved` is expected to fail.
