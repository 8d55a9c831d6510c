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

A machine that is rolled back with its memory has the very state of one that was paused at that moment, and a paused member must count again. A watchdog on the clock would act only after the member could vote, and would restart paused ones too. Only the hypervisor knows more. We did not try its generation ID, having no VMs. A script that watched it would be as late as the watchdog. etcd and Garage would each have to read it before every answer.

Such a loss in one store is noticed by the other, through the marks. A loss in both needs [an observer](../what-no-store-can-tell.md).

**Tests.** The lab's `stores/two_faults.rs`. The one for a rolled-back memory is expected to fail.
