# A batch that waited for its span kept tenants out of a bucket with room

**Found by.** An independent test of full buckets.

**How it showed.** The bucket was full for 12 s. Another tenant was then refused for 170 s.

**Cause.** While jobs are live, the reserve is tried only every three minutes, since a failed try takes their room. A batch that waits for its span is live, but needs no room and frees none.

**Fix.** Only jobs that run count.

**Cost.** None.

**Test.** `a_batch_that_waits_for_its_span_keeps_nobody_out_once_there_is_room`.
