# An etcd disk of an earlier version and an earlier cluster stopped the others

**How it showed.** Power failed everywhere, and one machine came back with a disk from an earlier founding by 5b42e6e, whose log was the longest. There was no quorum again.
If the present cluster was upgraded from 5b42e6e, the stray disk was even let in to vote.

**Found by.** An independent review. The author found the case of an upgraded cluster while reproducing it.

**Cause.** Clusters are told apart by the names that their disks draw. Earlier versions drew none, so such a disk was compared by its position alone.

**Fix.** A member with no name announces one at its first start, and keeps its disk and ID. The name counts as its own once its log has it. So every running cluster has names.

A nameless disk then finds out by itself. If it were of a named member's cluster, and its log as long, it would have heard a name of that member. If it has heard none, it shows itself as empty, and is replaced once the others are a quorum.
The others cannot decide that for it, since a tenant's text can add a name to their logs, and can take none out of its log.

**What stays.** Until the first start under this version no disk has a name, and the script can tell no more than the earlier one could. A stray disk with the longest log is then let in to vote.
`a_stray_disk_does_not_vote_at_the_first_start_after_the_upgrade` shows that, and is expected to fail.

**Test.** `crates/testing/lab/tests/stores/upgraded.rs`.

**Cost.** Members' names in `etcdctl member list` change at the upgrade.
