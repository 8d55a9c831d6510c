# A leader that was short of CPU kept its cell

**Found by** [the run at the target](../the-target.md#the-eighth-question). An independent test of the fleet repeated it on one machine.

**How it showed.** The leader shared one core with six busy processes. Its rate fell from 7.0 to 1.4 proofs a second, and it still led after 70 s. Once it was stopped, the standby made 13.

**Cause.** Renewing a lease takes almost no CPU, and no rule looked at the leader's own.

**Fix.** A leader that lags measures its CPU, and [makes way](../making-way.md) for a standby that has much more. That entry has the cost.

**Tests.** The coordinator's `making_way/tests.rs` runs the rule in virtual time, on given measurements. No test in CI starves a real process, since a saturated machine has no better standby to offer.
