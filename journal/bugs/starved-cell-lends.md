# A cell whose leader lacked CPU lent and borrowed workers

**Found by** [the run at the target](../the-target.md#the-eighth-question), where workers moved 7,000 times in five minutes.

**Cause.** Such a leader reads its workers late, so their count and its demand swing. More workers cannot help it, and each move costs keys.

**Fix.** While a busy cell's leader [measures itself as starved](../making-way.md#lateness-and-what-a-standby-would-make-of-it), it takes no part in sharing out the fleet. It posts its muster as unsettled, so the notices keep their format.
A cell whose jobs get nowhere is still fed, by starved leaders too. Otherwise a saturated machine could leave a cell with no worker for good.

**Cost.** A starved cell keeps workers that a sound one could use, until it makes way. We have not repeated the run on separate machines.

**Test.** `a_leader_that_lacks_cpu_neither_lends_nor_borrows` in the coordinator's `cells/homes.rs`.
