# Garage deleted no block while a node was away

**How it showed.** In [the target's run](../the-target.md#the-eleventh-question) each survivor logged 13,000 errors in 100 s. We took them for noise.

**The cause.** Before it deletes a block, a node asks each peer whether that one needs it, and a peer that did not answer failed the deletion. So each error was a block that stayed. At the target's rate the survivors' disks would have filled by 75 MB a second, until the third node came back.

**The fix,** in `deploy/garage.patch`. For a block that belongs on this node, the answers of a write quorum are enough, with its own. An acknowledged PUT leaves the block and its reference together on each node of such a quorum, so no needed block depends on a copy that has no reference. Blocks that move to other nodes still wait for all.

With one node killed, and the requests of 24 full-size jobs, a survivor had this 85 s after the last deletion:

| | blocks, MB | errors in its log |
|---|---:|---:|
| before | 111 | 173 |
| after | 9 | 5 |

**The test** is in the patch's `laws`: a block that nothing needs goes with one peer away, and stays with both away.
