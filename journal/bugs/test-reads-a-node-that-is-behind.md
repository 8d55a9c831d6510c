# A test of presigned URLs read from a node that could be behind

**How it showed.** `presigned_urls_open_one_blob_and_spread_over_live_nodes` failed once: a URL did not give the blob that had just been put.

**Found by.** The test itself.

**Cause.** By reading, since the answer was not logged: two Garage nodes acknowledge a put, and the URL may name the third. Such a URL is documented to fail, and a worker then asks its coordinator.

**Fix.** The test waits until each node has the blob. Its assertions are as they were.

**Test.** That test. Nothing forces the race.
