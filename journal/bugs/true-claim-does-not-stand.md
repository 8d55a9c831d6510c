# A true claim did not stand

**How it showed.** After a restore, a payslip's receipt number went to another run. The worker was unpaid, and `claim` said no. Nor did a claim stand against `proved: false`, or `redone` for `used`.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** A run with no receipt counted as still live, and only the total earned was compared.

**Fix.** A payslip whose number another run has is owed in full. A receipt must be worth as much as the payslip in all, as a proved run, and in used answers. `chunk_rows` is not in a payslip and does not change the cost, so no claim rests on it. Nor can a worker prove that notes name cheaper steps than it answered: it holds nothing signed by the coordinator that says otherwise.

**Test.** `a_claim_stands_against_a_receipt_that_is_worth_less_than_its_payslip` in `crates/service/cli/tests/operator/earnings.rs`.
