# A node's rate limit stopped all pay, and stalled a restarted relay

**Found by.** An independent test of the connectors to a chain, behind a proxy that imitated a hosted node.

**How it showed.** Behind 25 calls a second, a market with 64 staked keys never posted. Behind 20, a restarted relay repeated the same refused reads for good.

**Cause.** Both read 16 values at a time, and dropped all answers if the node refused one. The next round began again with the first.

**Fix.** `connect` puts alloy's `RetryBackoffLayer` under every call of the relay, the market, the judges and `stake`. A refused call is repeated by itself, ten times and a second apart, or as the node's `Retry-After` says.

**Options.** The contract could return `paid` in its pages, but deployed contracts would not. Keeping answers in each caller would be the same code three times.

**Cost.** A node that answers 503 is reported ten seconds later.

**Tests.** `pay_is_posted_for_more_keys_…` in `staking/pay.rs`, and `a_relay_that_must_read_more_statements_…` in `relay/stalls.rs`.
