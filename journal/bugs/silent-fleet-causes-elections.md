# A leader made way for one that was no better

**Found by** a review of [the rule for making way](../making-way.md).

**How it showed.** With both workers frozen and a job waiting, a sound leader gave up its term after eight seconds. Its successor had no worker either.

**Cause.** Two older rules asked no standby. One was for workers who had all fallen silent, and one for other cells' workers who did not come.
They had stayed because a gateway counted a cut connection as a worker for 25 s, so the comparison came late.

**Fix.** A gateway counts only workers whose bytes it has read within four seconds. A waiting worker already sends a ping every two. Both rules are deleted.
Making way for a fitter standby also no longer doubles a coordinator's patience with a full disk.

An independent test then found two faults. A standby that could not read another cell did not relieve a leader without workers, which the old rule had covered. Now any standby that hears them does, even with a full disk.
And a standby counted a revoked worker whom the leader turned away, so there was an election every eight seconds. Banned and revoked workers no longer count.

**Cost.** A leader that is cut off from its workers makes way after about ten seconds, where it took eight. One that still hears half as many as a standby keeps its cell.

**Tests.** `workers_that_no_coordinator_hears_cause_no_election` in `cli/tests/api/cut_off.rs`. The simulator's `a_leader_makes_way_if_the_only_workers_are_invited_again_and_again_in_vain` demanded an election where no coordinator was better. It now runs the real rule, and demands none until a standby hears workers, and then one.
