# A cell went to a coordinator that could not serve it, and stayed there

**Found by** an independent test of leadership with two cells.

**How it showed.** A coordinator that no tenant reached took a cell from a sound leader every ten minutes, and after each restart. The outages lasted 9, 17 and 33 s.
In another run a leader had made way four times for a link that then healed. When its API was cut, it kept its cell for 130 s.

**Cause.** A leader handed a cell to any coordinator that led two fewer. And patience with a handicap doubled, with no limit, at each step-down for any reason.

**Fix.** A bid now has the bidder's URL and its count of workers. The leader takes it only if it can connect there, and the bidder hears at least half as many workers. One that has failed as a leader makes no bid for an hour.
For ten minutes it also relieves only a leader without workers.
All bids share one notice. So a coordinator whose last eight bids were refused bids only once in eight turns, and stands back between them.
Patience doubles only for a handicap of its own kind, and stops at 32 s.

**Cost.** Leadership does not spread among coordinators that cannot reach each other, or to one of an earlier version. Coordinators that all have full disks take turns of 32 s.

**The heir.** A handover was still an open election. So in its first 12 s, and for two turns in eight, a refused bidder could win a cell that was given up for another.
The leader now names the bidder in a notice before it resigns. Candidates read that with the vacancy, in one transaction: the heir stands at once, and the others wait one more second. Whoever wins deletes it.
If the heir dies just then, the cell loses that second. Coordinators of earlier versions ignore the notice.

**Tests.** `a_coordinator_that_no_worker_reaches_is_handed_no_cell` in `cli/tests/cells.rs`, the one in the coordinator's `step_down.rs`, and `an_heir_wins_only_the_next_election_…` in the lab's `stores/fencing.rs`.
