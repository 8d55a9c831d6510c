# Junk filled the leader's memory

**How it showed.** Fresh identities answered with 513 KiB of junk each, faster than they could be judged. The leader grew by a gigabyte in 44 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each reply waited whole, in a queue with no bound.

**First fix.** Long junk waits as its digest, which is enough to convict. At most 256 replays waited, and further junk was dropped unjudged. Of 400 keys in a flood, 143 went free.

## Delaying the stranger

Each conviction takes a replay and a bundle with a chunk's witness, and a key costs nothing under open admission. So a leader with bounded memory must either drop junk or stop it from coming.

| option | outcome |
|---|---|
| A longer queue | It only moves the limit. |
| Refuse newcomers' logins while the queue is full | Anybody could close the fleet, since an attacker wins the race for each opening. We took this for the only way to stop junk, and wrongly concluded that no fix exists. |
| Park each stranger's reply until the queue has room | Not built. It holds whole replies, and delays the true answers of honest strangers, which jobs wait for. |
| **Ask no stranger while the queue is full** | Chosen. |

A reply that was not asked for is ignored, so junk needs a request. While 256 replays wait, the scheduler gives strangers none. Nothing that may convict is dropped any more.

- **Memory.** Beyond 256, the queue grows only by requests that strangers already hold, and by proven workers, each of whom loses a key that took verified work. A worker is tried once for each run at a time.
- **Newcomers.** They stay logged in and keep their place in the line, where nobody can push ahead. The line moves on as soon as one replay is done, so a deployment with no proven worker goes on too.
  A held stranger is not treated as a suspect: a suspect's open request goes to another worker, so a flood could have taken every newcomer's trial from it.

**Tests.** `all_junk_convicts_however_fast_it_comes` in the coordinator's `wiring.rs`, `flood.rs` beside it, and `long_junk_is_not_kept_and_convicts_by_its_digest` in `accountable`'s `doubts.rs`.
In `flood.rs`, `junk_that_comes_faster_than_it_is_judged_waits_in_a_bounded_queue` measures the queue: exactly 256 if strangers come one at a time, and at most 260 if five come at once.

**Cost.** During a flood, strangers are tried only as fast as junk is judged. Each replay that waits is [on record](junk-is-lost-with-its-leader.md).
