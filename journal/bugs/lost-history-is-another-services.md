# Pay came out of later pay if its whole history was lost

**Found by.** `tests/pay/run.py --seed 1`, in its third act. 507f417b has it too.

**How it showed.** The contract had paid for 42 runs of one worker. A restore lost their receipts, and the market then lost its books. `stake collect` brought none of them back, and `claim` said that all 42 were owed in full.

**Cause.** A payslip names only its history. Another service may sign with the same key, so [the books take it back](lost-receipts-swallow-later-pay.md) only if they have read a receipt of that history. Here the backup was older than the history's first receipt, as it is whenever one backup is restored twice.

**Fix.** A payslip is sent with a note that accepts answers of its run. That names the deployment, whose id is that of its first history. One such pair vouches for the whole history. An earlier market ignores the note.

**Options.** The stores know the histories that they descend from, but a backup that is restored twice gives two of which neither knows the other. Taking any signed payslip would pay another service's work.

**Tests.** `nor_does_that_of_a_history_of_which_no_receipt_is_left`, and `a_history_with_no_receipt_left_is_this_services_…`.

## If the first history is lost too

That fix knew a deployment only by a receipt of its first history. A backup from before a cell's first receipt leaves none.

**Fix.** `GET /v1/cells` names each cell's deployment, and the market adds those to its histories whenever it lists the cells. It does that before it rebuilds its books. A rehearsal has the same ids, but sends no notes.

| not chosen | why |
|---|---|
| The header `Shardproof-Service` | It has the id of cell 0 alone. |
| A worker's note of a later run, whose receipt the books have | A worker that has not served that cell since would still lose. |

**Test.** `a_payslip_counts_though_no_receipt_of_the_first_history_is_left`. It was a test of the books alone, which cannot know this. It now has a real market, service and chain.

## Still open

A backup from before a cell was added does not list that cell, and one that is added again gets a new id. So nothing names its deployment to rebuilt books, and what was paid for its runs comes out of later pay. 97384387 has this too.
The worker's claim stands only once the service has a cell of that number again. Until then it lists the run as without a receipt. A backup after each new cell avoids all this.

A fix needs the service's id in a worker's notes, which is a change of format.

**Test.** `a_payslip_counts_though_its_cell_was_added_after_the_backup`, which is expected to fail.
