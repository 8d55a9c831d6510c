# A mix of Garage's builds could delete a block that was just put

**Found by.** A review of the patch. A test that put 3,000 blocks again around their deletion did not show it.

**How it showed.** Only with the order forced: a block arrives from an earlier build, and a deletion runs before its reference does.

**Cause.** Our build records a block and its reference together. Earlier ones send them apart, and the guard for that had been removed.

**Fix.** A block that comes with no reference is not deleted for a minute. The first guard was a map in memory, so a node that restarted within that minute deleted the block all the same. The guard is now the time of the block's file.

**Cost.** One more sync when such a block is there already. No block is deleted within a minute of its file's time, which delays deletions once after a folder is copied without its times.

**Tests.** The law `so_does_one_that_another_build_puts`, which the installer runs. With the map, it failed for the node that had restarted.
