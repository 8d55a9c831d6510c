# A restarted relay left a withdrawn post waiting

**The problem.** A post waits to be mined, its relay stops, the tenant rewinds, and a relay starts again. The new relay knew only of posts that it had sent itself, so it did not outbid the old one, and the withdrawn proof was mined. [A review](../reviews/generations.md) found it on real processes.

The same gap had three more forms: a post that was mined before the restart and undone after it, a post of a second relay on the account that has died, and a send that timed out although the node took it.

Reading the code showed a fifth. A relay learnt the service's `history` from its first page of proofs, and forgot it after a reorganization. If the tenant rewound before that page, and published nothing more, the relay never heard of the rewind. It now reads `history` before the generations, and compares it twice a second.

| option | why not |
|---|---|
| Keep the posts in a file | A relay that comes back on another machine, or with an empty disk, has the bug again. |
| Keep them in the service | The relay's token should be read-only, and each post would wait for a commit. |
| Read the waiting transaction, and decode it | `txpool_content` and a lookup by sender and nonce are not in the execution API. The pending block has only what would be mined next. |
| Send an empty transaction at every start | A relay that crashes in a loop would drain its account. |
| Put the generation in the contract | Deployed contracts have no place for it, and the chain would have to learn of a rewind before the post is mined. That is the same race. |
| Outbid every waiting transaction that this relay did not send | Two relays on one account would outbid each other for ever. |
| **Fence by nonce** | chosen |

**The fence.** When a relay first sees a rewind, which at its start is any, all nonces in use are in doubt: those below the node's pending nonce, and those that it has tried itself. Each that the latest block has not used goes to an empty transaction. Until a post is seen to wait, or the relay has made its own, the fence follows the pending nonce, because a node may show an old post late.

The old post's fees are unknown. An empty transaction takes 21,000 gas, so it offers its whole fee as a tip, and doubles that within one step until the node takes it. Raising both fees by a quarter, as posts do, would reach the cap on the whole fee with a tip that is still too low.

**The cost.** The relay no longer records which batches each post had. So a rewind also replaces a waiting post that it did not touch, which costs 21,000 gas and one block. That record could not be trusted anyway, since a second relay may have replaced the post with a longer one. A tenant that never rewinds sees no change.

**What no relay can do.** A post that is mined while no relay runs, or that no node of the relay shows, still reaches the chain. The relay then says so, and posts nothing behind it.

The tests are in `crates/service/cli/tests/relay/rewinds.rs`.
