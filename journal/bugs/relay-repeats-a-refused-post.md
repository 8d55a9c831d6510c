# The relay repeated a post that its node would never take

**Found by.** An independent test of the clients and connectors, behind a proxy with geth's rules.

**How it showed.** A backlog's post exceeded the node's cap of 1 ether on a fee. A batch of over 128 KiB passed its estimate. Each was sent twice a second for good.

**Cause.** Every refusal of a send was taken to be passing.

**Fix.** After a refusal the next post has half as many batches. One batch of over 128 KiB that is refused, though the account covers it, ends the relay with the node's words.

**Cost.** None.

**Tests.** `a_backlog_that_the_node_refuses_…` and `a_batch_that_the_node_estimates_…`, in `relay/stalls.rs`.
