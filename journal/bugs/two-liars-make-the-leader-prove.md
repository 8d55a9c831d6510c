# Two liars made the leader do most of a proof

**How it showed.** Each answered garbage at the last barrier, and so was handed most of its requests. Blame cost the leader 73% of a proof.

**Found by.** An independent review of 5b42e6e.

**Cause.** From the second failure on, the leader replayed every chunk that failed a check.

**Fix.** It replays only chunks that no convict explains, so each replay convicts a new key. The convicts' other chunks go back to the fleet, unless they are few. The order of the replays does not change that count, so they go by chunk.

**Tests.** `liars_who_take_every_opening_in_turn_cost_the_coordinator_one_chunk_each` in `blame.rs`.

**Cost.** A barrier that goes back to the fleet is not settled, and another key can spoil it again.
