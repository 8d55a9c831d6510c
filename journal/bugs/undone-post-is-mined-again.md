# A reorganization gave a withdrawn proof a second chance

**How it showed.** A post was mined, and the tenant withdrew its proof. The chain then dropped the block, and the node put the post back in its pool, as geth does. The relay was running, and knew that the proof was withdrawn. It offered the new proof at the market's fee, and was told that another transaction was waiting. Twelve seconds later the withdrawn proof was mined again.

**Found by.** [An independent review](../reviews/generations.md). The earlier test undid its block with `evm_revert`, which also drops the block's transactions.

**Cause.** The relay outbid only its present offer, and forgets an offer once it is mined. A reorganization is the usual reason for a rewind, so this is no rare order of events.

**Fix.** It remembers for an hour what it has sent under each nonce. Whenever the chain lacks a nonce whose post had a withdrawn proof, it sends an empty transaction under that nonce. It posts nothing while that is the account's next. A refused empty transaction is followed by a higher bid, since what waits may have offered more than the relay knows.

It does not first ask whether its node still has the post, since another node may. That can waste 21,000 gas. While it remembers a withdrawn post, it also reads its nonce once more in each period.

**Not chosen.** Outbidding whatever waits under the account's next nonce would also cover a relay that has been restarted. But it would cancel the sound posts of a second relay on the same account.

**Test.** `so_is_one_that_a_reorganization_has_undone` in `crates/service/cli/tests/relay/rewinds.rs`.
