# One liar's false lots made many bundles at once

**How it showed.** It was not reproduced. By the code, a worker that answered many lots with junk had the leader read all the circuit's shards, and store them in a bundle, for each group of replies. That is up to 4 GiB for 256 inputs.

**Found by.** An independent review, by reading.

**Cause.** Groups are examined side by side. Each asked whether the worker was a convict before the first had recorded its verdict.

**Fix.** `Leader::convict` takes a lock before it asks, and holds it until the verdict is durable.

**Tests.** The lock has none of its own. `workers_are_paid_for_true_lots_and_convicted_for_false_ones` convicts two liars through it.

**Cost.** A leader convicts for one false lot at a time.
