# `stake collect` gave up on a market that was rebuilding its books

**Found by.** `pay_whose_receipt_the_books_have_lost_too_does_not_come_out_of_later_pay`, which failed twice in two runs.

**How it showed.** The command collected nothing, just after a market with lost books had started. That market's log ends with "the books are being rebuilt".

**Cause.** Until then the market answers a payslip with 503. The command took that as final, warned, and left the lost pay for its next run.

**Fix.** It asks again for up to 30 s while the answer is 503. A market that cannot be reached holds up nothing, as before.

**Cost.** The command takes 30 s longer while a rebuild waits for a cell.

**Tests.** `payslips_are_shown_again_to_a_market_that_is_still_rebuilding_its_books`.
