# Three keys spoiled nine attempts

**How it showed.** Colluders who knew the challenges planted lies that cancel in pairs. Each repair uncovered the next, after its key was banned, until the leader proved alone.

**Found by.** An independent review of 5b42e6e.

**Cause.** Blame kept a convict's answers in chunks that passed their checks. After a false opening it also kept the convict's earlier answers in chunks that had failed.

**Fix.** No answer of a convict is kept unless replay has shown it to be true.

Sending all of them to the fleet took the simulated colluding third from 25 s to 33 s, since each attempt then began at the first barrier. Replaying up to eight whole chunks instead took 32 s.
So a convict's few other chunks are replayed only up to the first wrong barrier. That takes 30.3 s, and misses its target of 30 s, which is now a known issue.

**Tests.** `a_chain_of_hidden_lies_costs_one_attempt_for_its_key` in `known_challenges.rs`, and `a_key_spoils_one_attempt_however_many_chunks_it_has_…` in `blame.rs`.

**Cost.** More work for the fleet or the leader after each conviction.
