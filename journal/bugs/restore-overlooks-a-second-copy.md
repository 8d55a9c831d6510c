# `restore` called a blob lost though a copy of it was sound

**Found by.** An independent test of the second copies of packs. Looking for the same mistake found the shards.

**How it showed.** A single coordinator's pack was deleted, and its `.copy` was sound. `restore` exited with 1, and listed the pack. So it did for a shard that [a late delete](late-delete-takes-a-shard.md) had taken, beside its insurance. It also left a damaged `.copy` as it was.

**Cause.** To save time, a restore reads only the blobs that the bucket lists. The store falls back on other names in a read, and the listing did not.

**Fix.** The store says which keys it can read, and under which names it stores a key. The restore checks and mends each.

It checks a pack's slices, and not the header before each. So it leaves a copy whose first byte has changed. A job loses nothing by that, since its manifest has each slice's place and digest.

**Cost.** A restore reads a single coordinator's packs twice.

**Tests.** `a_restore_mends_either_copy_of_a_pack_from_the_other` and `nor_does_a_restore_call_such_a_shard_lost`.
