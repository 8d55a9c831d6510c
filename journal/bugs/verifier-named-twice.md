# A verifier that was named twice stopped the relay

**Found by.** An independent test of the clients and connectors.

**How it showed.** A tenant named one verifier for a circuit and again for its recut. The relay exited, and advised passing over a sound batch.

**Cause.** It counted the address twice.

**Fix.** Repeats are dropped.

**Cost.** None.

**Tests.** `a_verifier_may_be_named_twice`.
