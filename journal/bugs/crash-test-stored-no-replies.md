# No check on real processes reached a lie in a large barrier at a crash

**How it showed.** The script that first showed [a liar going free after a crash](crash-frees-a-liar.md) could no longer stage its scene.

**Found by.** That script, and then a new test that waited in vain for the replies' write.

**Cause.** The service was right, and three checks had missed their case.

- The script cut the leader off from the bucket before the job's first barrier. Each barrier now waits for a mark in the bucket, so the job never came to the lie. The fault `large-lie` of the check of the promises did the same in one turn of three.
- `nor_does_one_while_a_false_table_is_stored` in `crash_points.rs` had eight chunks. Their tables fit in a record, so no replies went to the blob store.

With the cut moved to the barrier of the lie, the script shows the bug on 5b42e6e: 51 lies, a second challenge and no verdict. On ce36935 it gives 44 lies, one attempt and no second challenge.

**Fix.** `large-lie` cuts when the liar is asked for its table. The test in `crash_points.rs` has 16 chunks, and asserts that a crash left replies in the blob store.

**Tests.** In `api/blame.rs`, the liar leaves for good as the leader dies: `a_liar_that_leaves_at_its_leaders_crash_is_named_if_its_lie_changed_a_challenge` and `a_lie_that_is_lost_with_its_leader_has_changed_no_challenge`.
With the wait for the replies taken out of the leader, the second fails: workers see two challenges. The test in `crash_points.rs` still passes then, since [a later fix](lost-replies-free-a-liar.md) names the liar all the same.
