# Four ways in which a receipt or a trial was put off without end

**Found by.** A reading of the manual and the journal, and a review of the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a change of leader each day, a receipt that waited for a damaged key or slice never came. | Each leader began the day again. | The time that has passed is recorded every five minutes, under `waited/`. | `no_change_of_leader_starts_the_day_again_for_a_key_or_a_slice` |
| After a panic in an audit or a receipt, the run was unpaid until the next election. | The task was dropped. | It is tried again each minute. | `an_audit_or_a_receipt_that_panics_is_tried_again_in_the_same_term` |
| One worker that handed a slice back slowly held up every tenant's recalls. | There was one transfer at a time. | There is one for each tenant. | `a_slow_recall_holds_up_no_other_tenants` |
| A spare slice whose write failed was never made. | The error was only logged. | The write is tried again until 30 s after the run has ended. | `a_spare_whose_write_fails_is_written_again` |

**Cost.** One small commit every five minutes for each run that waits. The leader may hold one chunk's slices for each tenant.
