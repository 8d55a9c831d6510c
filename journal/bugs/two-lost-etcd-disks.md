# The manual's steps for two lost etcd disks failed

**Found by.** An independent test of the operator's tools.

**How it showed.** `etcd-member found` exited with 1 on the two empty members, since the third still knew their IDs. Founding all three worked, but the third then discarded the only disk with records.

**Cause.** The manual said to found an empty store in place of a lost one, and had no steps for one that is lost in part.

**Fix.** It now says to make a snapshot of the last member's database, to rebuild etcd from that, and then to run `restore`. A snapshot is that file and its hash.

We tried `etcdctl snapshot save` first. A member that has restarted without a quorum never answered it.

**Test.** `etcd_is_rebuilt_from_its_last_disk`, in the lab's `stores/two_faults.rs`, takes the command from the manual and follows the steps up to `restore`.
