# How far spans had come was shown before a mark held it

**Found by.** An independent review, by reading.

**How it showed.** It was never seen. After the loss of etcd, `next_batch` or `latest` could have gone back.

**Cause.** `GET /v1/spans` waited for [a mark](shown-without-a-mark.md) of the spans' jobs alone. It also shows the spans' record and the tenant's batches.

**Fix.** It waits for all three.

**Cost.** While the bucket takes no mark, the call is refused once any of them has changed.

**Tests.** `no_span_is_shown_until_a_mark_holds_it`, and `nor_is_the_record_of_how_far_they_have_come`, which changes only that record. The second fails without the fix.
