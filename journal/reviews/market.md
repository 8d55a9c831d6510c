# An independent review of the market

The reviewer wrote none of this code, and compared `Market.sol`, `judge`, `market` and the owner's calls at 15ad5f0c with [staking.md](../../docs/staking.md).
It was a few minutes of reading. No finding was reproduced, and no test was run.

It found no way to slash a worker against a standing objection, to pay twice from sound books, or to move a stake through pay.

## Findings

| | severity | finding | state |
|---|---|---|---|
| 1 | medium | Rebuilt books can leave an honest worker's pay unfunded. | fixed, with a test |
| 2 | medium | Colluding judges can keep an honest judge from objecting in time. | fixed: `objectToAll` takes 500 workers a call |
| 3 | low | A judge that cannot object may not say so. | fixed: it warns of too little ether, and of a block that is an hour old |
| 4 | low | An honest judge's objection can free a liar who is leaving. | kept: any judge can shield a liar, and an objection must not hold an honest stake |

### 1. Rebuilt books

The market funds the sum of its leaves. Books that are rebuilt after a cut in price, or after a restore that lost receipts, may give worker A 60 where it has collected 100.
When B then earns 40, the sum is 100 again, and no funds are added. The contract has none left, so B's `collect` reverts, and later posts stay 40 short. The sum should take the greater of each worker's leaf and what it has been paid.

### 2. One objection a block

A judge waits for each objection to be mined, and takes the earliest accusation first. With blocks of 12 s that is 14,400 in two days.
Three judges can stake and accuse more keys of their own than that, at 216,000 gas each, and then accuse honest workers. With the market's help they lose no stake. Each key also costs the honest judge 31,000 gas. One call should object for many workers.

### 3. Silence

The warning about a judge's ether needs a balance of exactly zero, which paying for gas does not leave. Nor does a judge compare its node's latest block with the clock, so behind a stuck node it sees no accusation.

### 4. A slow judge

A judge objects until it has replayed the bundle, and a stake with an objection can be withdrawn once it is free. This needs a judge that still lacks the bundle at the end of the unbonding, six days after the worker's last ticket.

## The tests of faults

Each test in `staking/faults.rs` reverts the chain and then waits for a state that needs a new transaction, so the reorganizations are real.

- Lost books, a restore and a change of price are never combined, which is why finding 1 does not show.
- "Two votes are no quorum" is checked after the judges log `voted`, which is before they send. So it can pass with no vote delivered. The unit test of the ballots covers that rule.

The review did not examine the options of the commands, the demo, or the contract's own tests.

## A second review, on real processes

Another independent review ran the contract, the market and five judges on anvil. It reproduced two ways for a convicted liar to keep its stake. Both are fixed, with no change to the contract.

### 5. Old votes crowd out real ones

A vote signed only a request and its true answer, and accusations make votes public. A liar signed false replies of its own to 96 such requests, and posted two old votes with each. That filled the 64 places that the market keeps for each of three judges, with no quorum. The real votes were then dropped, with 200 OK.

A vote now has a `seal`: the judge's signature of the worker, the request and the truth, under a tag of its own. So only a judge can fill its places. Evicting the oldest vote was rejected, since the liar can post faster than judges repeat. The test is `a_vote_against_one_worker_cannot_be_turned_against_another`.

### 6. A restore leaves a veto for good

One judge was away while the rest accused a liar, and a restore then lost the verdict. The judge came back, had no bundle to fetch, and objected. It ignored a bundle that was copied into its folder. The manual said to have the market refuse tickets, which `shardproof market` cannot do.

A judge now replays each `*.bundle` in its folder that has no vote, even while the service is down. It trusts that file no more than one from the service, and tries a half-copied one again. The test is `a_bundle_that_is_handed_over_gets_a_vote_once_it_convicts`.

That still needed a person. Judges now [hand each other bundles](../judges-share-bundles.md).
