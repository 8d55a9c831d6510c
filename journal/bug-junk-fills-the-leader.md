# Junk filled the leader's memory

**How it showed.** Fresh identities answered with 513 KiB of junk each, faster than they could be judged. The leader grew by a gigabyte in 44 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each reply waited whole, in a queue with no bound.

**Fix.** Long junk waits as its digest, which is enough to convict. At most 256 replays wait, and further junk is dropped unjudged: it has spoiled nothing.

**Tests.** `long_junk_is_not_kept_and_convicts_by_its_digest` in `doubts.rs`, and `junk_that_comes_faster_than_it_is_judged_…` in `wiring.rs`.

**Cost.** In a flood, some junk convicts nobody.

## What is still open

Each conviction takes a replay and a bundle with a chunk's witness, and a key costs its owner nothing under open admission. So junk can come faster than it is judged for as long as its sender likes,
and a leader with bounded memory must either drop some or stop it from coming. A longer queue only moves the limit, and receipts wait for it.

The leader cannot tell a fresh attacker from an honest newcomer. So stopping the junk means turning all newcomers away while the queue is full, which lets anybody close the fleet, and stop a deployment that has no proven worker. That is worse than junk that harms nothing.

`all_junk_convicts_however_fast_it_comes` in `wiring.rs` is expected to fail.
