# An etcd disk of an earlier version and an earlier cluster stopped the others

**How it showed.** Power failed everywhere, and one machine came back with a disk from an earlier founding by 5b42e6e, whose log was the longest. There was no quorum again.
If the present cluster was upgraded from 5b42e6e, the stray disk was even let in to vote.

**Found by.** An independent review. The author found the case of an upgraded cluster while reproducing it.

**Cause.** Clusters are told apart by the names that their disks draw. Earlier versions drew none, so such a disk was compared by its position alone.

**Fix.** A member with no name announces one at its first start, and keeps its disk and ID. The name counts as its own once its log has it. So every running cluster has names.

A nameless disk then finds out by itself. If it were of a named member's cluster, and its log as long, it would have heard a name of that member. If it has heard none, it shows itself as empty, and is replaced once the others are a quorum.
The others cannot decide that for it, since a tenant's text can add a name to their logs, and can take none out of its log.

**At the first start,** no disk has a name yet, and a stray one with the longest log was still let in to vote. But etcd makes the ID of each request from the time at which its process started, and the log has those IDs.
So a nameless member shows the earliest in its log beside its position. A log of the same cluster that is as long has that request too, or a snapshot that was made later. A disk that has neither shows itself as empty.
A tenant's text can only widen a log's span of time, which makes no disk look stray.

The author found a second way in. Beside two members that ran, a nameless disk was kept, since its ID and its name were the right ones. Raft takes two entries with one term and index to be the same, so
the member's records differed from the cluster's: in the test it never gave a sound answer. A log that has none of the cluster's names is now discarded, once the others have elected a leader without it. The member keeps its ID, so the cluster stays at three.

Like the names, the times need clocks that have not gone back past the earlier founding.

**Test.** `crates/service/lab/tests/stores/upgraded.rs`, and there `a_stray_disk_does_not_vote_at_the_first_start_after_the_upgrade` and the next.

**Cost.** Members' names in `etcdctl member list` change at the upgrade, and one member fetches the records from the others again.

## A disk that was copied without its files' times

Such a disk's snapshots look new, so it did not know itself for a stray, and voted. The mistake was the burden of proof: a disk voted unless something showed that it was foreign.

Now a member goes ahead of a nameless one only if its own log has one of that member's requests. A waiting member shows two IDs: the last in its log, and the first if no record comes before it.
The last alone would not do, since a leader's last entry may have been dropped. etcd writes a request's ID after its records, so a tenant's text can pass for neither.
If the logs share neither, the member waits and asks the operator for `rejoin` or `resume`. The files' times now only spare the operator that step.

We also weighed leaving the files' times out. A sound member that had just caught up by a snapshot would then pass for stray, and beside one old disk that loses a write.

**Test.** `nor_does_one_that_was_copied_without_the_times_of_its_files` in `upgraded.rs`. It used to wait for either member to go ahead, which neither may do now. So it waits for the question too, and goes on to check every member's records after `rejoin`.

**Cost.** If all members were down, and one has a nameless disk that shares no such request with the others, the cluster waits for its operator. So it does beside a waiting member with a nameless disk and an earlier script, until that script is replaced.
