# A judge with no funds did not get the warning that was meant for it

**Found by.** An independent review, by reading.

**How it shows.** A judge's account is empty, and an honest worker is accused. The log has only the node's refusal of the objection, and not the sum that the judge needs.

**Cause.** A failed objection returned before the checks of the funds and of the node's age. Each round also tried to take back only the first objection, so one that kept failing held up the rest.

**Fix.** Those checks always run, and their errors come first. Objections take turns at being taken back.

**Cost.** None.

**Tests.** `a_judge_that_cannot_pay_for_its_objection_says_what_it_needs`. The turns have no test.
