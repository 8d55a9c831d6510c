# Whoever settled between two changes of circuit chose the verifier

**Found by.** An independent test of the registry and `CommittedRollup.sol`, by reading.

**How it shows.** The sequencer changes the circuit at the next batch, and then again at a later one. If somebody settles between the two calls, the first change holds. Otherwise the second replaces it.

**Cause.** A change took effect once `settled` reached its batch, but could be replaced until a commit had passed that batch. Anybody can settle.

**Fix.** Once the commits have reached a change's batch, only a change at that very batch replaces it. A later one is refused until the batches before are settled.

**Cost.** The sequencer may have to wait with a second change. A deployed contract keeps its code.

**Tests.** `whoever_settles_between_two_changes_does_not_choose_the_circuit`.
