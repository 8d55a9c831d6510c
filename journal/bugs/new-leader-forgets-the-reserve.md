# A new leader let tenants take the room of the bucket's reserve

**Found by.** An independent review, by reading.

**How it showed.** A leader had given up [the reserve](full-bucket-stays-full.md) of a full bucket, and died. For three seconds its successor stored tenants' slices and granted URLs. They could take the room that the live jobs needed for their marks, and then the bucket could not empty itself.

**Cause.** Only the leader's memory said that the reserve was given up.

**Fix.** An empty blob, `_reserve/made`, is written with the reserve and outlasts it. A new leader that finds only that blob refuses tenants' blobs from its first call. A note written when the reserve is given up would not do, since the leader can die before it.

**Test.** `a_new_leader_keeps_the_room_of_a_reserve_that_was_given_up_for_the_live_jobs`, in `api/full_stores.rs`.

**Cost.** One LIST at each election, beside the reads of the cut keys. If it fails, tenants' blobs are refused for three seconds.
