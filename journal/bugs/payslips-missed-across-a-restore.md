# A worker that was away across a restore missed payslips

**How it showed.** A worker had its payslips up to receipt 1. The service was restored to before receipt 0, and gave that number to another run of the worker's. The worker came back after that, and never got the payslip.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** A worker's place in the feed was only a number, and a restore uses numbers again.

**Fix.** The place has the feed's `history` too. If that is not the present one, the leader goes back to the first receipt of the history that followed it, which it finds by bisection once a term.
A worker of an earlier version names no history. It is taken back only if its place is past the end of the feed.

**Test.** `a_worker_that_was_away_across_a_restore_gets_the_payslip_of_a_number_that_it_is_past` in `crates/service/cli/tests/operator/earnings.rs`.

**Cost.** `Cursor` and `Mail` have the optional field `history`.
