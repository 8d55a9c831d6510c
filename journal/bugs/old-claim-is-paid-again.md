# Rebuilt books paid again what a claim of dd873cc had paid

**Found by.** An independent test of the market's books, by reading.

**How it shows.** A run ends twice, and a claim against its first receipt is paid by hand. The books are lost. The rebuilt ones find only the second receipt, which credits the work of that claim, and pay it.

**Cause.** Only [later claims](rebuilt-books-pay-wrongly.md) say what they went beyond.

**Fix.** An earlier claim does state its receipt's number, and the answers that it lacked. If the receipt that the books count has another number, or has all those answers, it is not that one. The claim is then set off against it.

**Cost.** None.

**What is left.** A claim that rests on a payslip alone lists no answers. If both receipts also have one number, nothing tells them apart.

**Tests.** `a_second_receipt_does_not_pay_what_an_earlier_versions_claim_has_paid`.
