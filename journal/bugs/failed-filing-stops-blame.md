# One failed write of evidence stopped blame for the rest of the term

**How it showed.** After a disk was full for two seconds, a liar was never convicted. Each job that it spoiled hung in blame, and runs got no receipts, until the leader changed.

**Found by.** The check of the promises, with seed 81003. The simulator met it too, with seed 7320008 under powers of tau.

**Cause.** Replays that no run waits for take one place in turn. One of them failed to store its evidence, and gave the place up. The next found the same liar, and kept the place while it waited for that evidence. The first had queued for the place again.

**Fix.** Evidence that is tried again does not queue. It computes nothing, and so needs no place.

**Tests.** `evidence_that_waits_for_the_store_is_filed_though_the_next_trial_finds_the_same_liar` in the coordinator's `wiring.rs`.
