# Behind one address, our Garage could deny a stored blob

**Found by.** A reading of the manual, which warned of it.

**How it showed.** A node that had missed a write answered 404, and a coordinator that knew no other endpoint took that for a loss.

**Cause.** Each node reads from its own disk, and leaves the quorum to the coordinator.

**Fix.** With fewer than three endpoints, each request has a header that makes the node read from a majority. Refusing such a list would have stopped services that work.

**Cost.** With so few endpoints each read takes a round trip between nodes, and a frozen peer can delay it.

**Tests.** `a_node_that_is_our_only_endpoint_…`, in the lab's `stores/operations.rs`, and a law in Garage's patch.
