# A worker could use a presigned URL without end

**Found by.** The author, while [rationing copies to strangers](bug-strangers-exhaust-the-store.md).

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

**Other stores** ignore the number. A managed S3 is far faster than a fleet's links, so there the abuse costs money and not time. Any other needs a limit on each address's rate, and `doctor` says so.
So there the bug is still open. `nor_does_it_on_another_s3` shows it on SeaweedFS, and is expected to fail.
