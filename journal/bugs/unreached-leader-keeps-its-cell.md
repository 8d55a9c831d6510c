# A leader that no worker reached kept its cell

**Found by** an independent test that cut one link at a time.

**How it showed.** The workers lost their link to a standby, which later won an election. It led for 90 s with no worker, beside a standby that had four, and a true job failed at its deadline.

**Cause.** A leader stepped down only if workers that it remembered had fallen silent. By itself it cannot tell a cut link from an empty fleet.

**Fix.** It now [asks the standbys](../making-way.md), which know how many workers wait at their gateways. That entry has the cost.

**Test.** `a_leader_that_no_worker_has_ever_reached_makes_way` in `cli/tests/api/cut_off.rs`.
