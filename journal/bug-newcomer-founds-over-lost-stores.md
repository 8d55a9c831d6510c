# Coordinators served a new deployment that had taken the place of theirs

**Found by.** An independent tester of the operator's commands.

**How it showed.** Both stores were lost and started empty. Two coordinators refused them, but a third had a fresh disk, and founded a deployment. The two then served it, and batch 0 was published again with another statement.

**Cause.** A coordinator refused only stores that were still empty, and otherwise compared only marks of one deployment.

**Fix.** The records say when a deployment was founded, and a coordinator remembers when it saw each mark. A mark of another deployment at the same address is news if it is the earlier, so it raises the usual alarm. A restore excuses it. The times keep a machine that moves to an older deployment from stopping that one, since two buckets can have one address on two networks.

The same tester then broke this in three ways. The founder answered before the others had looked, so it now holds its answers as after a cold start. Empty stores at a new address were not covered, so a coordinator that refuses them remembers its mark for that address too. And a file of format 6, which has no times, raised a false alarm, so its marks count only for their own deployment.

That left a standby that was never elected on the empty stores, if those had a new address. But a service keeps its receipt key when it moves. So a coordinator now notes each mark under that key as well as under the address, and a later deployment is refused if it shares either. A machine that is given to another service gets another key, and raises no alarm.

Reading that fix showed one more case. If every coordinator had lost its disk too, returning workers and clients said nothing, since a token could be checked only by its own deployment. A token now also names its deployment and its time, so it counts by the same rule.
An independent review showed that any worker of one service could then stop a second that shared its key. So such a token counts only until the new deployment has its first circuit or batch. Workers return before that, and a client shows its token with the call that would register.

**What stays.** A worker or a client that returns later is not heard, since the new deployment cannot tell it from one of a service that lives on. `a_late_worker_stops_a_deployment_that_has_taken_the_place_of_its_own` shows that, and is expected to fail.
Nor does a standby know a new address if an earlier version last wrote its `--seen-marks`, since that file names no key. It does once it has seen one mark under this version, or has refused the empty stores.
No fix has been tried. Such a file is the same as that of a machine which is given to another service, so counting it under the present key would stop that service.
`so_does_a_standby_whose_file_an_earlier_version_wrote_last` shows it, and is expected to fail.

**Test.** `store/tests/sealed/`: `a_coordinator_refuses_a_deployment_that_was_founded_in_the_place_of_its_own`, and the three tests after it.

**Cost.** A new deployment on etcd gives its first answer three seconds later. To start afresh at the same address or with the same receipt key, run `restore --accept-loss`. Deleting every `--seen-marks` is no longer enough, since a worker of the earlier deployment can stop the new one before its first circuit. Tokens have 176 digits in place of 96, and a leader of the earlier version passes over them.
