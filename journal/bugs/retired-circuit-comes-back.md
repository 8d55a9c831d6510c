# A later leader registered a retired circuit again

**Found by.** An independent test of intake.

**How it showed.** The bucket failed the clean-up of a registration. The tenant later retired the circuit, and the next leader brought it back.

**Cause.** Every note under `_waiting/` passed for an unfinished registration.

**Fix.** Each retirement is counted, in its own commit. A note has the count at its start, and is dropped if the circuit has been retired since.

**Cost.** One small record for each circuit. A note of format 8 has no count, and is dropped if its circuit is retired.

**Tests.** `the_note_of_a_registration_does_not_bring_a_retired_circuit_back`.
