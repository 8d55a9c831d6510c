# `doctor` gave away the reserve of a nearly full bucket

**Found by.** An independent test of the operator's tools.

**How it showed.** `doctor` met a full bucket and deleted [its reserve](full-bucket-stays-full.md). The leader went on admitting tenants, who filled that room, and all jobs stopped. `backup` could do the same.

**Cause.** Any process that wrote a blob could give the reserve up, and only that process knew.

**Fix.** Only a process that holds the cell's term may give it up. The next leader learns of that from the bucket.
An independent test of this fix found that `restore` then failed on a full bucket. It now has that right from its fence on, as `a_restore_can_use_the_reserve_of_a_full_bucket` shows.

The same test saw jobs stand still a second time on Garage nodes with full disks. We think that the leader's tries to make the reserve again, every 3 s, kept the freed room, since Garage frees blocks only after 70 s.
After a try that finds the bucket full, the leader now waits until no job is live, or for three minutes. That stall showed in one run of three, and no test forces it.

**Cost.** If room is added while jobs stay live, tenants wait up to three minutes longer.

**Test.** `a_process_that_holds_no_term_leaves_the_reserve_alone`, in the store's `room.rs`.
