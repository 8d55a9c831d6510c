# Which losses can no program repair?

The known issues had 42 rows, and 18 of them lost data or gave a wrong answer. A review sorted those into nine that had a cure, and nine that it called impossible.
A list that mixes the two can never be emptied, and each round had added a mechanism against one of the second kind. So we checked each argument, and wrote [the fault model](../docs/fault-model.md).

## The test of an argument

A row is impossible only if there are two histories that give the service the same inputs, and that need different answers. "Too costly" is no such argument. For each row we looked for an input that differs, or a way to add one before the loss.

| row | the two histories | the way out that we looked at | the test of what still holds |
|---|---|---|---|
| [Both stores put back](what-no-store-can-tell.md) | A rollback with no observer; a power cut at the moment of the copy | An operator who vouches for each cold start. No cluster would then return from a power cut by itself, which we promise. | `with_nobody_left_who_remembers_old_proofs_are_served_until_an_observer_returns` |
| [A member rolled back with its memory](bugs/garage-counts-an-empty-disk.md#what-is-left) | That member; one that was paused | A watchdog on the clock was tried, and lost its race 5 times of 5. Writing to all three members would end the promise that one may be down. | `the_bucket_shows_a_write_that_one_holder_has_lost_with_its_memory_while_the_other_is_down` |
| [Replies of format 6](bugs/upgraded-run-has-no-signatures.md#still-open) | A liar whose replies are gone; an honest worker whose replies are gone | The loss happens inside the earlier program, before ours runs. | `nobody_is_convicted_if_the_replies_were_lost_before_that` |
| [A destroyed slice](bugs/damaged-slice-frees-a-liar.md#still-open) | A flawless answer for other values; the true one | A malformed answer could be convicted by its shape. That catches no liar who knows the rule, and needs a second kind of evidence in every judge. | `nobody_is_convicted_while_no_worker_hands_the_destroyed_slice_back` |
| [A destroyed signature](bugs/lost-entry-frees-a-liar.md#still-open) | A lie; no answer | More copies make it rarer, and the row is about all of them. | `nobody_is_convicted_whose_signature_is_destroyed_in_both_stores` |
| [Forgotten revocations](bugs/bans-need-another-cell.md) | A revoked ticket with every copy lost; a sound ticket | Refusing all tickets from before the restore shuts out the honest fleet. The market is the missing input, and it already revokes again. | `with_the_leaders_disk_lost_too_a_ticket_can_be_revoked_again` |
| [A convict in another cell](bugs/bans-need-another-cell.md) | A cut-off cell that has convicted a worker; one that has not | Showing no verdict until every cell has read it lets one cell's outage stop blame in all. | `a_cell_learns_a_ban_from_its_own_outage_once_the_other_is_back` |
| [A lost run is owed unchecked](bugs/lost-run-gives-no-claim.md) | Random points; true commitments | Replaying each answer before its note would have the leader compute every proof. Of the two promises we keep that accepted work is paid, since no worker can cause the loss. | `a_lost_run_owes_its_accepted_answers_at_their_promised_cost`, `a_lost_run_owes_nothing_to_a_worker_whom_any_receipt_forfeits` |
| [What format 8's books did not record](bugs/old-claim-is-paid-again.md) | Two pasts that owe different sums, and leave equal files | None: the fact was never written. | `an_earlier_claim_that_lists_no_answers_takes_nothing_off_the_receipt_that_it_names` |

All nine arguments stand. The weakest is the destroyed slice, where junk of the wrong shape could be convicted. A liar with answers of the right shape would still escape, so the row would stay.

## What the cures added

The cures of the other nine rows left three more cases of this kind: [an answer that dies with its leader](bugs/unrecorded-lot-is-forgotten.md), [an old backup that names no keys](which-service.md), and [an old run that has no signed time](price-by-time.md).

[Challenges that wait for etcd alone](barrier-waits-for-etcd.md) added a fourth: [a quorum's disks that are put back by under two seconds](bugs/lost-run-begins-again.md#a-snapshot-that-is-later-than-the-latest-mark). Honest workers could often tell, as observers of a rollback do, but not if only the liar is left.

## The tests

Each row had a test that was expected to fail, which no change could ever have made pass. Such a test checks only that its set-up works. Each now asserts what the service does promise in that case.
The tests of a rollback, a revocation and a ban go on past the loss, and require the remedy to work.
