# One lost etcd disk stopped the service for good

**How it showed.** All three members were restarted, and one lost its disk a moment later. There was never a quorum again.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** `etcd-member start` trusted no disk, so a returning member left the cluster, discarded its disk and joined anew. Meanwhile the cluster had two members, and needed both.

**Fix.** A member keeps its disk and its ID. An old disk is dangerous in three ways: it has forgotten entries that counted towards a commit, it has forgotten a vote, and the
leader believes its log to be longer than it is. While it is still down, the script reads the term by a quorum read, moves the leadership, and reads a later term. That term was
won, and had an entry committed, by the other two alone. So both hold every committed write, no vote of the past can decide anything, and the new leader knows nothing of the
third log. An old disk is then just a follower that lags.

A cluster that is founded again has the same IDs, so each disk draws a name, and one that the cluster does not know by that name is replaced. So is a disk whose log fails to read five times,
or on which etcd dies three times in a row, with room and no passing cause.

An independent review broke the first version in four ways. Damage that etcd meets only once it runs was kept for ever, hence the count of deaths. After a power cut, the others waited for ever for a damaged
log, which is now shown as empty. The throwaway etcd took the very room that its member waited for. And, as before this fix, a disk of an earlier cluster could win the comparison of logs after a power cut, and
replace committed writes. So names are the time at which they were drawn, and a member compares logs only with a name that its own log has. That needs each machine's clock not to go back past an earlier founding.

A second review broke that. The log also holds tenants' text, and a planted name made every real one look given up, so that an old disk could vote. A name that the log has is now always compared by position,
and planting can only add names (`a_name_in_a_record_does_not_let_an_old_disk_vote`). Disks of earlier versions have no name, and [needed more](etcd-nameless-disk.md).

A third review found that planting still worked in a cluster upgraded from 5b42e6e. A disk that had heard no drawn name of a peer took the planted one for the earliest, and went ahead of that peer's
replacement: a committed write was lost. A peer now counts as of an earlier cluster only if its name is also older than this disk's own. The test is `a_name_in_a_record_does_not_let_a_disk_from_before_the_upgrade_vote`.

`restore` writes to another folder and renames it, and `found` on a disk with a log acts as `start`.

We did not let a survivor found the cluster again: it cannot know that its own disk is not the old one.

**Test.** `a_disk_may_be_lost_while_sound_members_come_back`, `a_disk_of_an_earlier_cluster_does_not_win_after_a_power_cut`, `a_damaged_disk_is_replaced_even_after_a_power_cut` and `a_follower_with_an_old_disk_catches_up_beside_a_running_leader` in `crates/service/lab/tests/stores/operations.rs`.

**Cost.** Each return of a member moves etcd's leadership once, which can delay a commit by 250 ms. `start` no longer renews a disk whose damage etcd never notices: that takes `rejoin`.
