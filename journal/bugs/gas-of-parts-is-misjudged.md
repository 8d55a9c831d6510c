# The gas of a verifier in parts can be misjudged by a fifth

**Found by.** An independent test of the clients and connectors.

**How it showed.** For random relations in parts, the estimate of gas was from 6% too low to 12% too high, and that of size up to 7% too low. For one that only adds constants it is 20% too high. The manual says 5%.

**Cause.** Probably `Parts::gas`, which counts 32 gas for every node, although a constant takes 3.

**Still open.** All of it. The model must be fitted again, by kind of node, and we have not tried that.

**Tests.** `so_are_those_of_a_relation_that_mostly_adds_constants` is expected to fail.
