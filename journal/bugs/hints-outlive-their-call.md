# A tape's hints went on after their caller had left

**How it showed.** A client sent 32 inputs on which a hint never ends, and hung up after 2 s. Eight seconds later the leader was still interpreting them, and took 4.8 core-seconds more. Before tapes it took none by then.

**Found by.** An [independent review](../reviews/tape.md) of 0db82e59.

**Cause.** A tape asked whether anybody still waits only between its instructions. One instruction calls a hint in all 16 lanes, and each lane may do twice the work of the tenant's own sample.
So a hang-up, an eviction and a worker's dropped lot could all wait for 32 times that, while the calculation kept its memory.

**Fix.** The interpreter asks wherever it checks its counts, which is at every jump and call.

**Test.** `a_hint_ends_when_nobody_waits_for_it`.
