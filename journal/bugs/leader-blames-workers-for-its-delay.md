# A leader counted its own delay against workers

**Found by** [the run at the target](../the-target.md#the-eighth-question), where a starved leader copied many requests.

**How it showed.** In virtual time, a leader stood still for 5 s with eight requests unsent. It then sent 32 more copies of them.

**Cause.** Placement excused at most one second of the leader's lag, and the backstop none.

**Fix.** After a stall, each open request's deadlines move on by its length. Raising the one second would instead have put off the hedges of later requests too.
For the backstop, 0.2 s of each stall still count, so a leader that keeps stalling still gets past a worker who sits.

**Cost.** The bound on waiting grows by the time for which the leader stands still.

**Tests.** The scheduler's `tests/fleet/stalls.rs`.
