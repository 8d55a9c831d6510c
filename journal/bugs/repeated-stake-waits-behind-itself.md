# A repeated `stake` command waited behind its own transaction

**Found by.** An independent test of the connectors to a chain, behind a proxy that imitated a hosted node.

**How it showed.** `stake deposit` was killed while its transaction was too cheap. Run again, it took the next nonce and hung in silence. When fees fell it reported a failure, although the key was staked.

**Cause.** An owner's wallet goes behind all that waits, since it must not replace the owner's other transactions. No standard call says which transaction has a nonce.

**Fix.** The command notes each offer in a `waiting-…` file before it sends it. If the node still has that transaction, the next run takes its nonce and outbids it. A command says when it waits behind others, and reads the contract again before it reports a failure.

Noting the hash first also mends a lost answer to a send, which was reported as another transaction's being mined. A command whose nonce another has just taken moves to the next one, and no longer outbids it.

Our first version also kept the fee of a send that failed, and an independent test saw it climb from 1.8 to 87 gwei. `sends_that_the_node_refuses_do_not_raise_the_fee` guards that.

**Cost.** A small file in the worker's folder, or in the cache with `--worker`, while a call waits.

**Tests.** `a_deposit_that_is_killed_and_repeated_does_not_wait_behind_itself`.
