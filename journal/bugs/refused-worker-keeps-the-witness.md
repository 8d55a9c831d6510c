# A worker that lost its ticket kept its slices

**Found by** an independent test of the fleet, as a lead from reading.

**How it showed.** A worker lost its session during a run, and was then refused. Its slices stayed for as long as it ran.

**Cause.** Only a leader's order released a run, and a refused worker gets none.

**Fix.** A worker that has no session, and whose login is refused, releases all its runs. A time limit would also discard work during a long outage of the coordinators.

**Cost.** A worker whose ticket is renewed late fetches its slices again.

**Test.** `a_worker_that_is_no_longer_admitted_deletes_its_slices` in the lab's `gateway/honest.rs`.
