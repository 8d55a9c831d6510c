# No claim stood for the accepted work of a run that a restore had lost

**How it showed.** A job that was submitted after the backup was live when the disk was lost. Its workers held `accepted` notes and no payslip. Another run proved the batch, and `claim` listed the first as `without_receipt` for good.

**Found by.** An independent review of the clients.

**Cause.** Only a payslip could show that a run will get no receipt, and only a payslip or a receipt had costs.

**Options.** The first and the last were built.

| how a market learns that a run is lost | result |
|---|---|
| It has another run's proved receipt of the batch | Undone, because it paid lies. That receipt may be of the history that the restore lost, and the claim's run may be live, with garbage in it that nobody has checked yet. |
| Notes name their history, and it has a receipt of another | A run that was live in the backup survives the restore, and its receipt can wait for days. Histories also have no order that a market can check. |
| Receipts list the runs that are still open | A restored service does not know the histories that it has abandoned. It would also change the signed text for every market. |
| **The worker asks, and the service signs that it has no journal of the run** | Chosen. Only the worker knows that the run ever existed. |

**Fix.** An `accepted` note has `terms`: the costs, the length of the feed when the run began, the deployment and the time. A worker asks each new leader about its runs that have no payslip.
A leader with no journal of the run confirms its term, and signs a `closed` note with the end of its feed. The claim stands if the market's receipts link that end back to the run's start, and none is the run's.

Each condition stops a wrong payment:

- A run that was paid long ago is closed too. A market that has dropped its old files, or has not read the new branch, cannot link the chain, and so does not pay twice.
  The feed's length at the acceptance would not do: after a restore the receipt can have a lower number. So the run's record keeps the length at its start.
- A second restore can revive a closed run. So a `closed` note covers only answers that were accepted before it.
- Another deployment with the same key knows none of this one's runs.

**What is left.** Nobody can check a lost run's answers, since its witness is gone. A worker cannot cause the loss, and `owed` says `lost`.
Any verdict on it voids the claim. The restore may have lost that too, so a receipt that forfeits the worker now does the same, as does an accusation in the contract.

No rule can do more. Take two lost runs whose tenant never sends the witness again, one with true commitments and one with random points. Both leave the same stores, and notes that differ in nothing that can be checked. A rule that pays the first, as it must, pays the second.
Only a replay before each `accepted` note would tell them apart, and the leader would then compute every proof itself.

Notes of 80150ee have no costs, so their lost runs are still paid by hand. If the restored leader's clock is behind, the worker [asks again](closed-note-from-a-slow-clock.md).

**Cost.** About 150 bytes in each `accepted` note, and one call for each open run when a worker joins. A worker of 80150ee would drop `terms` as it stores a note, and so break the signature. It is sent none.

**Tests.** `accepted_work_of_a_lost_run_is_owed` in `crates/service/cli/tests/operator/earnings.rs` makes two real restores, of which one keeps the run. The unit tests of `protocol`'s `claim.rs` break each condition, and `a_lost_run_owes_nothing_to_a_worker_whom_any_receipt_forfeits` is in `hearing.rs`.
