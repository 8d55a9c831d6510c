# A trial that had become needless held up a receipt

**How it showed.** On a quiet service, a proved run had no receipt until another job was sent.

**Found by.** An independent tester of the fixes to blame.

**Cause.** A trial waited for the store, and meanwhile another convicted its suspect. It was dropped when it came due again, and nothing started the audit that had waited for it.

**Fix.** Whatever ends a task, or puts one back, starts all that waits.

**Tests.** `a_trial_that_becomes_needless_while_it_waits_for_the_store_holds_up_no_receipt` in the coordinator's `wiring.rs`.
