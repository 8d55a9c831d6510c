# `/v1/events` ended with no event and no error

**Found by.** An independent test of restores.

**How it showed.** A restore had given up batch 1. A stream from batch 0 answered 200 and then ended, without even batch 0. So did each reconnection.

**Cause.** The stream read up to 1,000 jobs as a whole, after its answer had begun, and took any error for its end. An unreadable archive did the same, and so did a bucket that took no mark.

**Fix.** It reports the jobs before the one that it cannot read, and ends with the error as a comment. The first read comes before the answer, so the reconnection is refused with that error.

**Not chosen.** An event named `error`. A follower that takes the data of every event for a job would break on it.

**The same mistake elsewhere.** We found none, by reading. The two exports and a forwarded answer break their connection. No client reads `/v1/events`: all three follow `/v1/proofs`, which ends a page before such a batch and then refuses.

**Cost.** The answer's head waits for the first read.

**Test.** `events_go_up_to_a_batch_that_cannot_be_read_and_then_say_why_they_stop`.
