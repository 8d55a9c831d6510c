# Tenants could take the last reserve of a full bucket

**Found by.** An independent test of recovery.

**How it showed.** Two cells shared a bucket with a quota. Each cell's tenant filled the [reserve](full-bucket-stays-full.md) that the other cell had freed, and all jobs stopped for good.

**Cause.** A cell with no live job let tenants in with no reserve, so that a small bucket would not refuse them for ever. The lasting test showed that one cell is enough for the bug.

| option | verdict |
|---|---|
| A note in the bucket that says which cells wait for room. | A cell that is down would hold back the others' tenants, and the note needs room. |
| One reserve for the bucket. | Other cells learn late that it is gone, unless each upload pays a round trip. |
| Let nobody in without a whole reserve. | It refuses all work while under 32 MiB are free. |
| **Let nobody in without a reserve, and let an idle cell make one of 6 MiB.** | Chosen. No cell needs to know of another. |

**Fix.** A cell takes tenants' blobs only while it holds a reserve. So nobody can fill the last reserve that is freed.

**Cost.** A cell whose reserve is gone refuses tenants until 12 MiB are free.

**What is left.** A cell frees its reserve only when its own write fails. If an idle cell's small marks still fit, another cell's larger writes wait for its uploads to expire.

**Tests.** In the store's `room.rs`: `the_tenants_of_cells_that_share_a_bucket_cannot_take_all_its_reserves`, for one to four cells, and `a_small_reserve_grows_once_there_is_room`.

## A bug of the first fix

An independent test of the fix used a store that refuses blobs of over 10 MiB. An outage of writes freed its small reserve, which came back only with no job live. So one waiting batch kept tenants out of a roomy bucket.
The small reserve is now also made beside live jobs, if pieces of 6 MiB show room for two whole ones. The test is `a_store_that_takes_no_large_blob_admits_tenants_again_beside_live_jobs`.
