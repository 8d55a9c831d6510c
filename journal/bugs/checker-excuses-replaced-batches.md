# Any damaged key let the checker pass a live batch that was replaced

**How it showed.** By reading. While any key was damaged, every open batch could be replaced or skipped any number of times. In the simulator, damage lasts for the rest of the seed.

**Found by.** An independent review of 5b42e6e.

**Cause.** A job can fail for damage and be replaced before any client looks. The record had only what clients saw, so the checker assumed such a failure wherever one was possible.

**Fix.** The record also has each failure that a leader gave: from the coordinators' logs in a campaign, and from the core's commits in the simulator. A batch may have one more run for each failure of its own that names a damaged slice or key.
A first version also took any failure under a low limit on attempts, and damage to another tenant's upload. An independent review found both, and neither counts now.
A lost witness that a client saw must be among those failures, so the check cannot go blind if the log changes.

Listing each circuit's keys would have narrowed nothing, since all the tenants of a campaign share one circuit.
A batch that its tenant cancelled, or sent with a bad witness or a short deadline, may still have ended unseen.

**Tests.** `a_damaged_key_excuses_a_new_run_only_if_the_one_before_failed_for_it` in the lab's `checker/jobs/tests.rs`. `scripts/plant-bugs` has `damage-spreads`.
With the old excuse put back, only the count of tries noticed that bug, and no replacement was reported.
