# With `span --only`, batches fell behind while other tenants flooded the queue

**Found by.** The check of the promises (P71), with `--faults load`.

**How it showed.** Each span of a few batches took 4 to 10 s, so batches stayed live for up to 99 s.

**Cause.** A new job waits behind eight of its own size from each other tenant. A tenant with a queue of jobs pays that once. Spans come one at a time, so each paid it, and their tenant got a fraction of its share.

**Fix.** A span does not wait so, unless its tenant has other jobs in the line. It still starts no sooner than its predecessor's turn ends, so it gets one share and no more.

**Not built.** Batches that wait long could get their own proofs, but that doubles the work just when the fleet is full. Several spans at once would need a state machine that can take back a chain of them.

**Cost.** In a flood such a span is let in before other tenants' backlogs. A fleet that keeps up is not affected.

**Test.** `spans_that_come_one_at_a_time_get_a_whole_share_of_a_flooded_fleet`.
