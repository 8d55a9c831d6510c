# After a restore, rebuilt books paid new work at an old price

**Found by.** An independent test of the connectors.

**How it shows.** Receipts 0 to 3 are paid at 10 gwei, and receipt 4 at 5. The service and the market's books both go back to receipt 0. The service proves three new batches before the market starts. Those are paid at 10.

**Cause.** A post records prices by the receipts' numbers, and a restore uses numbers again.

**Why no rule could fix it with those records.** Take another past. The restore came first, and those three new receipts were rightly paid at 10. The price was then cut, a fourth was paid at 5, and a second restore lost that one.
Both pasts can leave the same books, the same feed, and the same sums and prices in the last post. A receipt has no time, and a post names no history. So a rule that prices one past rightly misprices the other.
Workers' payslips have times, but they come only when an owner chooses, and posted pay cannot be taken back.

**Fix.** A receipt states when its run began, and [a price follows from that time](../price-by-time.md).
A lost receipt could also come back from its payslip at the neighbouring price, since the payslip's time was that of its signing. Payslips now have the run's time too.

**What is left.** A receipt of a run that 507f417b or an earlier version began has no time, and is still priced by its number.

**Tests.** `after_a_restore_new_work_has_the_new_price_and_lost_work_its_own` on real processes, `rebuilt_books_give_no_new_receipt_the_price_of_a_lost_one_with_its_number`, and `a_lost_receipt_has_the_price_of_its_time_and_not_of_its_number_or_its_payslip`.
