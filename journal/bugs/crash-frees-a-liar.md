# A crash let a liar go free

**How it showed.** The leader was killed while a write to the bucket was under way. A worker that had signed 85 lies was paid, and workers saw a second challenge with no verdict.

**Found by.** An independent review of 5b42e6e, and an independent check of its promises.

**Cause.** Replies of more than 96 KiB followed their record to the blob store, while the next challenge left. The record held only their digests.

**Fix.** A record is committed only once its replies are stored. If the run ends first, the record is dropped, and its answers are never called accepted.
Since records have had the signatures, [they are committed beside the replies' write](../short-barriers.md), and the challenge and the acceptance wait for both.

**Tests.** `no_answer_is_accepted_and_no_challenge_leaves_before_the_replies_are_stored` in the coordinator's `wiring.rs`. In `crash_points.rs`, `nor_does_one_while_a_false_table_is_stored` crashes at each write, and a blob now takes 100 ms to land at the crash.
[Two tests in `api/blame.rs`](crash-test-stored-no-replies.md) let the liar leave at the crash.

**Cost.** One write to the blob store for each large barrier, before the next can start.
