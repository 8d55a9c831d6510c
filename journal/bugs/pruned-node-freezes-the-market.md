# A node without old states froze the market

**Found by.** An independent test of the connectors, as a lead.

**How it showed.** With `--confirmations finalized` on a fast chain, a pruned node lacks the state of that block. The market then never started, or stopped following the contract at the first new stake.

**Cause.** It told whether a stake was confirmed only by reading the contract at that block.

**Fix.** A stake also counts once the block in which the market first saw it is confirmed.

**Cost.** Behind such a node, a restarted market gives no tickets until that block is confirmed.

**Tests.** `a_stake_gets_its_confirmations_though_the_node_keeps_only_recent_states`.
