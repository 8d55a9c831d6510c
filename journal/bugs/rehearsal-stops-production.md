# A coordinator that had seen a rehearsal stopped production

**How it showed.** Three seconds with a rehearsal's `--s3` were enough. Back on production's, it took the stores for ones that had been put back.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** It remembered one mark for each deployment, and a rehearsal has the same deployment and higher numbers.

**Fix.** It remembers one for each deployment and address of a bucket. A mark from another address counts only if no restore lies between the two, since a rehearsal begins with one. By address alone, an independent review showed, stores that came back old on new machines passed. Stores of format 6 have no record of their restores, so there the `history` stands in.

**Tests.** `api/both_stores.rs`: `a_coordinator_that_has_seen_a_rehearsal_does_not_stop_production`. `store/tests/sealed/`: `a_coordinator_knows_stores_that_are_put_back_at_another_address`.
