# A node that was behind made the market revoke honest workers

**Found by.** An independent test of the connectors to a chain, behind a proxy that imitated a hosted node.

**How it showed.** For 3 s the node's latest block was from before the stakes. All workers were revoked, and the next proof came 57 s later.

**Cause.** The market took any latest block for the truth, and revoked whoever had no confirmed stake there.

**Fix.** Admission never changes at a block below the highest that the market has seen. A worker that is admitted is not checked for confirmations again. A restarted market revokes only a worker whom the contract shows as accused, leaving or gone.

The same lag could fund a post twice, and so could a kill with a post under way. A post now takes the nonce of the block that it was worked out from, so it is void if anything was sent since. The relay no longer exits over `--at` if the node's block is more than two minutes old.

**Options.** Ignoring every lower block is simpler. But a market on a chain that was reverted, and mines only on demand, would never pay again.

**Cost.** After a reorganization to a shorter branch, nobody is admitted or revoked until the chain is as long as it was.

**Tests.** `a_node_that_falls_behind_a_stake_costs_its_worker_nothing` and `a_post_that_is_mined_while_the_restarted_market_repeats_it_is_funded_once`. The relay's `--at` has no test of its own.
