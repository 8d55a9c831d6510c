# `resume` let two empty Garage nodes serve

**Found by.** An independent reading of [the check for two empty disks](garage-counts-an-empty-disk.md).

**How it showed.** One node had missed a write. The other two were given `resume` before their disks were mounted. They copied the first node, and logged `caught up` without the blob.

**Cause.** `resume` on an empty folder catches up as `start` does, but only `start` looked for a second empty disk.

**Fix.** Only `rejoin` skips that check, since only it gives a disk up. `etcd-member` already waits for the others if a resumed disk has no log.

**Cost.** None for a disk that holds data.

**Test.** `nor_do_two_empty_nodes_that_are_resumed`.
