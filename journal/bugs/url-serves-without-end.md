# A worker could use a presigned URL without end

**Found by.** The author, while [rationing copies to strangers](strangers-exhaust-the-store.md).

**How it showed.** One order gave a worker a URL that served 40 downloads of 40. A few workers could so take all of the store's bandwidth, and the bound on waiting did not hold.

**Cause.** The store checks a URL, and S3 limits only its time.

**Fix.** Each URL has a nonce and a number of uses, both signed. Our patch makes each Garage node count them, and refuse the fifth. So orders bound downloads from the store, as they do through the coordinator.
A worker whose URL is used up asks the coordinator, as after any failure.

| also considered | why not |
|---|---|
| Short lives | A worker gets new URLs with each order, and can open any number of downloads in a second. |
| No URLs for workers without verified work | At a cold start that is everybody, so all keys would cross the leader's link. And one honest answer would buy a URL. |

**Test.** `one_order_does_not_let_a_stranger_download_without_end`, in the lab's `gateway/hostile.rs`.

**Cost.** Garage must be built again. A node keeps about 250 bytes for each URL that was used, until it expires. A worker that sends a URL to all three nodes gets twelve uses.

**Other stores** ignore the number, and S3 has no way to ask for one. So at first the bug stayed open there. Now a coordinator uses one URL of each endpoint repeatedly when it starts, and signs workers' URLs only for an endpoint that refuses it.
With any other store, workers fetch through the coordinator, which counts each order's downloads itself. `nor_does_it_on_another_s3` shows it on SeaweedFS.

That costs the leader's link every input of every worker: for a random circuit of 2^25 gates, 2 GB a batch, and up to 8.5 GiB of keys for a cold fleet. These follow from the sizes, and were not timed.
An endpoint that does not count is asked again each minute, with 16 small requests.
