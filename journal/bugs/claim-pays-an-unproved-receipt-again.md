# `claim` paid an unproved receipt again

**Found by.** An independent test of pay across restores.

**How it showed.** A job was cancelled and paid, came back in a restore, and was proved. Its worker got 80,670 for work worth 61,008.

**Cause.** A payslip and a receipt were compared by three measures, and the greatest difference was owed. One of them values an unproved receipt at nothing, although the market had paid it in full.

**Fix.** One measure counts: all earned credits. A market that pays for less says so with `claim --pays`.

**Cost.** Such a market must give that option. The test that demanded a claim for a receipt that was only marked unproved or `redone` now demands it with the option, and none without.

**Tests.** `protocol/tests/paid_once.rs`, and `a_claim_stands_against_a_receipt_that_is_worth_less_than_its_payslip`.
