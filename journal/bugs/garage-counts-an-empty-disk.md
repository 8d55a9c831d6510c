# Garage nodes with empty disks could deny a stored blob

**Found by.** An attempt at the manual's warning about two empty disks. Reading the patch for it showed the second case.

**How it showed.** One node had missed a write.

- The other two came back with empty folders, as when their disks are not mounted. They copied the first, and served. The blob was then absent on all three.
- One of the two was down, and the other was catching up. A coordinator with [one endpoint](garage-behind-one-address.md) got a 404.

**Cause.** A node took any peer for a holder of its past. And one that was catching up kept its S3 port closed, but answered its peers' reads.

**Fix.** `garage-node` tells Garage whether its disk is old or empty. Garage then refuses its peers' reads. An empty node waits while a peer is empty too, until a disk is back or the operator gives `rejoin`.

**Cost.** A new build of Garage. Two lost disks need the operator, as they do in etcd.

## What is left

A write is on two disks, since any one member may be down. If both go back, no copy is left.

A machine that is rolled back with its memory has the very state of one that was paused at that moment, and a paused member must count again. So no fix is possible from the machine's own state. Only its clock or its hypervisor can know more.

**We tried a watchdog.** Beside etcd, it read the wall clock every 10 ms, and killed the member if that had jumped by 3 s. To roll B back with its memory, we froze it while it led, and cut C off. A copy of B's disk took B's address behind a proxy, and acknowledged a write with A. We killed both, thawed B, and asked it for that key. This was etcd 3.5, on a busy machine.

| B has | it said that the key is absent |
|---|---|
| no watchdog | 3 times of 3, within 7 ms of the thaw |
| the watchdog, and a clock that is right at the thaw | 0 of 10 |
| the watchdog, held back 50 ms, as by a clock that is set late | 5 of 5, within 7 ms |

Nothing orders the watchdog before the member, and a guest's clock may be set only after it has resumed. It also breaks a promise that holds today: with A gone and B merely paused for 5 s, nothing was served afterwards in 2 runs of 2. Without it, both runs served. So we left it out.

We did not try the hypervisor's generation ID, having no VMs. It would spare a paused member, but a script that watched it would run the same race. etcd and Garage would each have to read it before every answer, and we run etcd unchanged.

Such a loss in one store is noticed by the other, through the marks. A loss in both needs [an observer](../what-no-store-can-tell.md).

**Tests.** The lab's `stores/two_faults.rs`. The one for a rolled-back memory is expected to fail.
