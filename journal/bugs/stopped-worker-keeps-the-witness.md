# A stopped worker left the witness on its disk

**Found by** an independent test of the fleet.

**How it showed.** A worker got SIGTERM during a job and exited with 0. Its slices stayed.

**Cause.** Only the job's end or a later start deleted them, and a machine that is given back has neither.

**Fix.** A worker deletes its slices as it exits, also after a ban. A download that ends later is not written. It costs nothing, since no later process used them.

**Test.** `no_slice_outlives_the_worker_though_it_arrives_late` in the worker's `shell/disk.rs`.
