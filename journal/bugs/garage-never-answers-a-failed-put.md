# Garage never answered a large PUT that had failed

**Found by.** An independent test of full disks.

**How it showed.** A disk was full for a few seconds, and the cell refused batches for 80 s more.

**Cause.** The stages of a PUT only borrowed their channels. When the last one failed, the others waited for it for ever.

**Fix.** In `deploy/garage.patch` each stage owns its receiver. The same build raises quick-xml to 0.42, past two advisories.

**Cost.** Garage must be built again.

**Tests.** `a_put_of_many_blocks_ends_if_the_disk_takes_none`.
