# Junk filled the leader's memory

**How it showed.** Fresh identities answered with 513 KiB of junk each, faster than they could be judged. The leader grew by a gigabyte in 44 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each reply waited whole, in a queue with no bound.

**Fix.** Long junk waits as its digest, which is enough to convict. At most 256 replays wait, and further junk is dropped unjudged: it has spoiled nothing.

**Tests.** `long_junk_is_not_kept_and_convicts_by_its_digest` in `doubts.rs`, and `junk_that_comes_faster_than_it_is_judged_…` in `wiring.rs`.

**Cost.** In a flood, some junk convicts nobody.
