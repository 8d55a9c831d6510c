# Coordinators served a new deployment that had taken the place of theirs

**Found by.** An independent tester of the operator's commands.

**How it showed.** Both stores were lost and started empty. Two coordinators refused them, but a third had a fresh disk, and founded a deployment. The two then served it, and batch 0 was published again with another statement.

**Cause.** A coordinator refused only stores that were still empty, and otherwise compared only marks of one deployment.

**Fix.** The records say when a deployment was founded, and a coordinator remembers when it saw each mark. A mark of another deployment at the same address is news if it is the earlier, so it raises the usual alarm. A restore excuses it. The times keep a machine that moves to an older deployment from stopping that one, since two buckets can have one address on two networks.

**Test.** `store/tests/sealed.rs`: `a_coordinator_refuses_a_deployment_that_was_founded_in_the_place_of_its_own`.

**Cost.** To start afresh at the same address, run `restore --accept-loss` or delete every coordinator's `--seen-marks`. Deleting one is no longer enough.
