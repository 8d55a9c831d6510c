# Pay whose receipt was lost twice came out of later pay

**Found by.** An independent test of the market's books, and then `tests/pay/run.py`.

**How it showed.** A worker collected for four runs. The service and the books both came back from backups, which had one. After four more runs the worker had collected for five. It also took no double fault: books that were lost long after a restore did the same.

**Cause.** A leaf is all that a worker has ever earned, and rebuilt books add up only the receipts that the feed still has.

**Fix.** `stake collect` and `claim` show the market the payslips that its books lack, and it counts each under the name of its run. So a later receipt of that run, or a paid claim, is set off as usual.
It takes only payslips that were signed before its last rebuild, in a history of which it has read a receipt. Payslips now state both. So no other service's payslip counts, and all other claims are still paid by hand.

Our first version priced a run by its receipt's number, which has gone to another receipt. The run on real processes caught that. Posts now also say until when each price held. An independent test then found that `stake collect` showed only payslips that the worker had listed as in doubt, which misses a record that was moved away. It now asks about all.

**Options.** See [paying once](../paid-once.md#receipts-that-both-have-lost).

**Cost.** About 110 bytes in each payslip. `stake collect` reads the worker's record.

**What is left.** Payslips of earlier versions, and those of a history that left no receipt, still take a claim. A run could also get the neighbouring price, until [prices followed from its own time](../price-by-time.md).

**Tests.** `pay_whose_receipt_the_books_have_lost_too_does_not_come_out_of_later_pay` and `a_payslip_counts_once_and_only_if_it_is_this_services_from_before_a_rebuild`.
