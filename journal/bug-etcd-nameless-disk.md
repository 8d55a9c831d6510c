# An etcd disk of an earlier version and an earlier cluster stopped the others, or outvoted them

**How it showed.** Power failed everywhere, and one machine came back with a disk from an earlier founding by 5b42e6e, whose log was the longest. If the present cluster was founded by this version,
there was no quorum until that member was started with `rejoin`. If it was upgraded from 5b42e6e, the stray disk won the election, and a committed write was gone.

**Found by.** An independent review found the wait. The author found the lost write while reproducing it.

**Cause.** Clusters are told apart by the names that their disks draw. Earlier versions drew none, so such a disk was compared by its position alone.

**Fix.** A member with no name announces one at its first start, and keeps its disk and ID. The name counts as its own once its log has it. So every running cluster has names.

A nameless disk then finds out by itself. If it were of a named member's cluster, and its log as long, it would have heard a name of that member. If it has heard none, it shows itself as empty, and is replaced.
The others cannot decide that for it, since a tenant's text can add a name to their logs, and can take none out of its log.

Until the first start under this version no disk has a name, and the script can tell no more than the earlier one could.

**Test.** `crates/testing/lab/tests/stores/upgraded.rs`.

**Cost.** Members' names in `etcdctl member list` change at the upgrade.
