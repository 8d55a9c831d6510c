# A start before the founding made Garage's nodes delete the whole bucket

**How it showed.** `garage-node start` ran once on the empty folders, as it does if the service files are enabled first. The nodes were then founded, and served without syncing. At their next start, all three deleted their data.
A saved folder that was put on a disk where `start` had been waiting was deleted too.

**Found by.** An independent review of the operator's commands.

**Cause.** An empty node catches up without syncing, and marks its folder as `unsynced`, to be emptied if that is interrupted. Only the end of catching up removed the mark, and `found` never catches up.

**Fix.** The mark goes as soon as the folder is emptied. A folder that has served is never emptied: it is synced, and loses the mark. That saves the nodes that an earlier version has left in this state, if they are next started with this script.

**Test.** `a_start_before_the_founding_costs_neither_syncs_nor_blobs` in `crates/service/lab/tests/stores/operations.rs`.
