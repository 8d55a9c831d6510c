# A Garage node was in no quorum for a while after a partition

**How it showed.** One node was cut off, and the network healed. When another died five seconds later, nothing was acknowledged for 9 to 19 s.

**Found by.** An independent tester of the operator's commands.

**Cause.** Garage waits half a minute or more before it dials a lost peer again. The script hurried that only at a start.

**Fix.** For as long as the node runs, the script asks it every two seconds to connect to both peers.

**Test.** `the_others_keep_dialling_a_node_that_they_have_lost` in `crates/service/lab/tests/stores/operations.rs`.

**Cost.** One short process a second on each node.
