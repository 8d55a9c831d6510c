# After a restore, rebuilt books can pay new work at an old price

**Found by.** An independent test of the connectors.

**How it shows.** Receipts 0 to 3 are paid at 10 gwei, and receipt 4 at 5. The service and the market's books both go back to receipt 0. The service proves three new batches before the market starts. Those are paid at 10.

**Cause.** A post records prices by the receipts' numbers, and a restore uses numbers again.

**Why no rule can fix it with today's records.** Take another past. The restore came first, and those three new receipts were rightly paid at 10. The price was then cut, a fourth was paid at 5, and a second restore lost that one.
Both pasts can leave the same books, the same feed, and the same sums and prices in the last post. A receipt has no time, and a post names no history. So a rule that prices one past rightly misprices the other.
Workers' payslips have times, but they come only when an owner chooses, and posted pay cannot be taken back.

| option | result |
|---|---|
| Give the latest price to receipts of a history that the books lack | Not built. Lost books lack every history, so each rebuild would lose the earlier prices. |
| Name the history in a post's rows of prices | It would tell the two pasts apart. Not built, since it changes what a post stores. |

**Still open.** It takes a change of price after the service's backup, old or lost books, and new receipts before the market starts. [The manual](../../docs/staking.md) says to start the market first, which gives exact pay.
The tester also saw a lost receipt come back from its payslip at the former price, if it was issued within 3 s of the last receipt at that price. A payslip's time is that inexact.

**Tests.** `rebuilt_books_give_no_new_receipt_the_price_of_a_lost_one_with_its_number` is expected to fail.
