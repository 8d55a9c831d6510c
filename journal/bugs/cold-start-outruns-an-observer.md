# A cold start answered before the observer was back

**Found by.** An independent reading of what the manual admits.

**How it showed.** Both stores were put back. The coordinator that remembered started more than three seconds after the other. Meanwhile a published batch could be skipped.

**Cause.** The leader did not know which coordinators there are, so it waited a fixed time.

**Fix.** Each coordinator puts its `--advertise` on a roll in etcd, and names each term whose marks it accepts. A process that has seen no other leader since it started answers nothing until all on the roll have named its term. After 15 s it strikes the absent off, and goes on.

A standby that has watched a leader does not call the roll, so a failover is no slower. An independent reading found that this let a successor drop a call that was under way. So a notice in etcd now says that one is owed.

**Cost.** A cold start with a coordinator gone, or renamed, takes 15 s instead of 3, once. Each coordinator writes one notice for each term. An observer that is later still stops the service only when it returns.

**Tests.** `a_cold_start_answers_nothing_before_a_late_coordinator_has_had_its_say`, `nor_does_a_standby_that_takes_over_during_that_wait` and `one_that_is_gone_for_good_is_waited_for_once`.
