# After a restore, followers missed proofs in silence

**How it showed.** The restored service used batch numbers again. The relay and `proofs()` were past those numbers, and said nothing.

**Found by.** An independent review of 5b42e6e.

**Cause.** Pages of proofs, and events, did not say which history they were of.

**Fix.** A page has `history`, and all three clients raise `forked` when it changes. The relay then reads again, and compares with the contract. An independent review found that it missed the restore while its queue was full, so it also asks before it reports or posts. After a restore an event's id names the history, and an id of another is refused.

**Test.** `crates/service/cli/tests/clients/faults.rs`, `after_a_restore_it_posts_the_batch_that_the_service_has_now` in `relay/` beside it, and `a_follower_is_told_its_place_at_once_and_which_history_that_is_in` in `crates/service/cli/tests/api/following.rs`.
