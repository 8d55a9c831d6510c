# Garage could delete a block that was put again

**How it showed.** An independent review found it by reading. A blob is deleted, and the same bytes are put again about 70 s later. The PUT succeeds, and no node has the block.

**Cause.** A PUT sends a block and its reference side by side. A node that has the block acknowledges it and writes nothing. If the block's deletion falls due before the reference is committed, the block goes. All three nodes delete at nearly the same moment. Stock Garage does so too, at 610 s.

**Fix.** In `deploy/garage.patch`, the block's message names its reference. A node takes the block's lock, commits the reference and writes the block side by side, and only then acknowledges.
A deletion counts the references under that lock, so it comes before both or sees both. No clock takes part, and each node of the quorum has both. Other builds ignore the new field, so nodes can still be upgraded one by one.

A check that succeeded, but had been queued again meanwhile, also kept its count of errors. `garage-node` took that for a missing block. The count is now cleared.

**Tests.** No client can hold back one of a PUT's messages. So the patch adds a small program, `laws`, which starts a node inside itself and forces each order of events. `scripts/install/garage` installs no build that fails it.

**Cost.** No more rounds. The reference still has its own message too, and whichever comes second finds the row there and writes nothing.

## The first fix, which went by the clock

Steps 1 and 2 have been removed.

1. A put that finds the block renews the file's time, and syncs it.
2. A file that is under a minute old is not deleted, but queued for when it is. Both steps hold the block's lock.
3. A check of a block no longer strikes off an order that was queued while it ran. Otherwise the block of a PUT that was cut off would stay for good.

A PUT fails unless its reference is committed within the RPC timeout of 5 s. So the minute is enough, unless a clock jumps or the node that serves the PUT freezes for that long between the two messages.

**Not chosen.** Committing the reference before the block is sent needs no clock. But it adds a round to every PUT, and protects only the one node that is sure to be in both quorums.

**Test.** By hand, on three nodes, with a temporary build that held each reference back for 3 s. We deleted 24 blobs, and put them again 0.4 s apart, from 64 s after the deletion. All PUTs succeeded.

| | without step 2 | with it |
|---|---:|---:|
| Blobs lost | 8 | 0 |
| Files left, of 72 | 48 | 72 |

With the fix, those blocks left the disks 71 s after their next deletion. The blocks of four repeated PUTs that we cut off left 61 s after those began.
No test in the suite holds this, since the real window is one commit long.

**Cost.** One sync for each block that is put again. A new block costs what it did.
