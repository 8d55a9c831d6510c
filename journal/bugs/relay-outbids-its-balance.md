# After a stall the relay offered more than its account had, for good

**Found by.** An independent test of the connectors to a chain, behind a proxy that imitated a hosted node.

**How it showed.** The node mined nothing for a while, and then lost its pool. The relay stayed at 200 gwei, which its account could not cover, although it had ether for 40 posts.

**Cause.** Each offer was a quarter above the last, whether or not the node had taken that. The wallet of the market and the judges did the same.

**Fix.** `Fees::bid`, which both use, starts again at the market's fee when the account cannot cover the next offer.

**Options.** Capping the fee at the balance would let one post burn half the account. Forgetting the offer after any failed send would undo the bidding at each timeout.

**Cost.** One `eth_getBalance` for each offer.

**Tests.** `after_a_long_stall_it_offers_no_more_than_its_account_has`, and a unit test in `fees.rs`.
