# A Garage node served without a block that a peer had

**How it showed.** Found by reading, and in logs of runs on a stalling disk: after five rounds of failed fetches a returning node logged a line and served. Its timeout was always 2 s, so on a slow disk every round could fail.

**Found by.** Who first saw it was not recorded. It was a documented limit, which an independent review of 5b42e6e listed as a bug.

**Cause.** The rounds had to end, since a block of an interrupted upload may be on no node.

**Fix.** The node asks its peers which blocks they lack too, and goes on until it has all others. Each failed try doubles the timeout, up to 32 s. Only then, and with room on its disk, does it serve without blocks that no peer can read.

**Test.** `a_node_serves_only_once_it_has_every_block_that_a_peer_has` in `crates/service/lab/tests/stores/operations.rs`.

We could not make the old script fail on a disk that was merely slow: with 700 ms a sync on all three nodes, it and the new one both caught up in four minutes.
With 3 s a sync on all three, which is longer than the timeout, both had three missed blocks in about three minutes. So did they with 2.5 s on the returning node alone. None of these runs was under load.
