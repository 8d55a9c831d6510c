# Three ways in which rebuilt books paid wrongly

**Found by.** An independent test of the market found the first two. The third was a lead of an earlier one.

| how it showed | cause | fix |
|---|---|---|
| The books were lost, and the node was one block behind for 3 s. 218M wei were owed, and 364M collected. | A rebuild from the earlier post made its prices final. | Prices are final only once the books have made a post of their own. |
| A run ended twice, and its second worker's claim was paid by hand. Rebuilt books paid that worker again. | They counted the second receipt, and set off only claims for runs with no receipt. | A claim now states `beyond`, the credit that it went beyond. The contract pays no more than that for the run. |
| After a fork, posts gave receipts that were read again the price of that day. | The price of each place was erased with the place. | A place takes its run's first price. |

**Cost.** None. [Claims of earlier versions](old-claim-is-paid-again.md) have no `beyond`.

**Tests.** In `books/tests.rs`: `a_later_post_corrects_the_prices_that_an_earlier_one_gave`, `a_second_receipt_does_not_pay_what_a_claim_against_the_first_has_paid` and `a_run_that_is_read_again_after_a_fork_is_posted_at_its_first_price`.
