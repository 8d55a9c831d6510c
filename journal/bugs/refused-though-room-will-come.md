# A batch or circuit was refused though room was about to come

**Found by.** Independent tests of intake, and checks of records of calls. The last case came from a review.

**How it showed.** Near the quota, a batch was `forbidden` while a span or other arriving batches would make room, and so was a circuit beside live jobs, or just after a retirement whose shards a backup still held. With `--only`, a large batch and the span waited for each other. And a strained bucket counted proved batches as being in a later one's way.

**Cause.** Each check had its own short list of what passes by itself. `is_full` asked only about a batch like the last.

**Fix.** One function says whether the bytes will fit once spans, live jobs and moving uploads are proved, and retired shards are deleted. If so the answer is `queue_full`, and a registration waits. A refused batch makes its span due. Pacing counts only batches that have not begun.

**Cost.** A registration that waits converts its file again at each try, at most every 30 s after the first few.

**Tests.** `a_span_waits_for_no_batch_that_only_it_can_make_room_for`, `a_batch_is_told_to_wait_for_the_room_that_arriving_ones_will_make`, `a_registration_waits_for_the_room_that_live_jobs_will_make`, `retiring_frees_a_place_at_once_…` and `a_batch_that_has_ended_is_in_the_way_of_no_later_one`.
