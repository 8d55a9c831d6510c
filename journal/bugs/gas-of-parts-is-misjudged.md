# The gas of a verifier in parts can be misjudged by a fifth

**Found by.** An independent test of the clients and connectors.

**How it showed.** For random relations in parts, the estimate of gas was from 6% too low to 12% too high, and that of size up to 7% too low. For one that only adds constants it is 20% too high. The manual says 5%.

**Cause.** The model counted 32 gas for every node, although a constant takes 3. That hid two other errors in the relations that it was fitted to: a column was about 800 too cheap, and a gate 250 too dear.

**Fix.** It counts the opcodes of the relation's statements, for both forms. The other figures were fitted again, to 81 verifiers. Over the tests' cases, gas is now within 2.9% and size within 4.9%. The estimate of size is unchanged, so no key's contract changes its form.

**Cost.** None. No layout depends on this estimate: `circom/choice.rs` has its own prices, which never change. A span that is limited by gas may end a few witnesses sooner or later.

**Tests.** `so_are_those_of_a_relation_that_mostly_adds_constants`, and `so_are_those_of_large_relations_drawn_at_random`.
