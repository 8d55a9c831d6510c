# The autoscaler stopped busy workers after a partition

**Found by** an independent test of the operator's tools.

**How it showed.** Two cells' leaders were cut apart for 80 s. When that healed, the machines of cell 1 were stopped, below `--min-machines`. One owed four requests.

**Cause.** The workers of a cell that did not answer counted as absent, and were given up after 30 s.

**Fix.** A machine is given up only by readings in which every cell has answered. A capacity of `learning` may also mean a new leader, so the autoscaler then tries a drain, which needs all cells.
The first fix also never replaced a machine that failed to join meanwhile. An independent test found that, and it now counts as missing.

**Cost.** While a cell is away, missing machines are replaced up to the ceiling, and a dead one stays rented.

**Test.** `the_machines_of_a_cell_that_is_away_are_replaced_but_not_given_up` in `capacity/tests/fleet/provider.rs`.
