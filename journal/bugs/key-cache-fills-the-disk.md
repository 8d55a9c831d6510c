# The key cache filled a coordinator's disk for good

**Found by** an independent test of the operator's tools.

**How it showed.** On a disk smaller than `--key-cache-size`, one tenant registered and retired a few circuits. Terms then kept ending and registrations failed, even after a restart.

**Cause.** The cache evicted only beyond its own limit. It also listed the file of a failed write as whole.

**Fix.** It leaves 128 MiB free, and takes at most half of the rest. That is checked after each write, and each second. A failed write is deleted.

**Cost.** A coordinator with a small disk reads more keys from the bucket.

**Test.** `it_gives_way_on_a_full_disk_and_keeps_no_failed_write` in the store's `blobs/cache.rs`.
