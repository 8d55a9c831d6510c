# The event stream could miss `published`

**How it showed.** A stream broke before its first event. The follower came back with no id, and so started after a batch that was published meanwhile.

**Found by.** An independent review of 5b42e6e.

**Cause.** Only events had ids.

**Fix.** A stream starts with an id.

**Test.** `a_follower_is_told_its_place_at_once_and_which_history_that_is_in` in `crates/service/cli/tests/api/following.rs`.
