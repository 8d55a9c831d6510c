# A repeated PUT could leave a blob on one node

**The problem.** In [the run on two stores](../the-target.md#the-third-question), one Garage node answered 422 reads with "version is deleted". Other nodes did so 14 times, and twice in a later run.

**What the logs show.** 420 of the reads came within nine seconds, for three packs of a job that had been proved 14 s earlier. The collector was due to delete those, so nothing was lost.
The other 18 were of keys, which are never deleted. But a key is put again when another circuit has it, and any slow PUT is repeated at another node.

**The cause.** Garage keeps an object's row, which names its version, apart from the version's row, which lists its blocks. A node that learns of a newer version, or of a deletion, tells all three to delete the old version, and repeats that until it succeeds.
The object's new row is sent only once, and under overload such messages timed out. So a node could name a version that was deleted, until the tables' next sync, up to ten minutes later.

That could lose data. If a repeated PUT's last row reached only one node, the other two had no readable version of a blob that was acknowledged. Losing that node before the sync would have lost the blob. We know of no case.

Reading the code showed a second hole. Garage finds a range by adding up the node's own list of blocks, so a node that had missed one block's row would serve the wrong bytes. Every reader checks a digest, and no log shows a case.

**The fix,** in `deploy/garage.patch`:

1. Before a node sends a version's deletion, it writes its row of the object to most nodes. That is one more message for each batch of deletions.
2. A node whose version is deleted, absent or too short asks its peers for the row, and keeps the answer.

| option | why not |
|---|---|
| Each node deletes only its own version's row | The tables sync apart, so the deletion could still overtake. |
| Garage ignores a PUT of the same bytes | Such a PUT is how a damaged blob is mended, and how one on too few nodes is adopted. |
| Reads ask two nodes | Every read would pay a round trip, and the blob would still be lost with that one node. |

**Tests.** The patch's program `laws` forces each of the three orders on three nodes in one process. `scripts/install/garage` runs it. Each fails with its part of the fix taken out.
