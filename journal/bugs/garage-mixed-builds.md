# A mix of Garage's builds could delete a block that was just put

**Found by.** A review of the patch. A test that put 3,000 blocks again around their deletion did not show it.

**How it showed.** Only with the order forced: a block arrives from an earlier build, and a deletion runs before its reference does.

**Cause.** Our build records a block and its reference together. Earlier ones send them apart, and the guard for that had been removed.

**Fix.** A block that comes with no reference is not deleted for a minute.

**Cost.** The guard is in memory, so a node that restarts within that minute forgets it.

**Tests.** The law `so_does_one_that_another_build_puts`, which the installer runs.
