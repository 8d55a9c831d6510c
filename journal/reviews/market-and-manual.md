# An independent review of the market, and of the first steps

The reviewer wrote none of this code. The pages and the contract were those of 813d438a. The binaries were built about half an hour earlier, with the same market code.

## What was run

All of it ran once, on anvil, with one coordinator of one cell on the embedded stores, a market and five judges.

| attempt | result |
|---|---|
| Stake with a consent for another chain, contract or owner; stake twice | refused |
| Accuse with two votes, a repeated judge, its high-`s` twin, a stranger, the zero address, another request or truth, or a true reply | refused |
| Withdraw early, while accused, or after slashing; slash early, twice, against a veto, or just after a decoy | refused |
| Collect twice, more, another's pay, or out of stakes | refused |
| The same votes on a second contract where that key is staked | accepted, as staking.md warns |
| Four judges' keys accuse an honest worker | the fifth judge objected, and the stake stayed |
| Kill the market, and undo a slash, posts and collections | slashed once; pay equalled `tally` |
| Delete the books | another price was refused; at the same price nothing was paid twice |
| Back up, delete the coordinator's folder, restore | it served again; pay for the lost receipt was kept |
| The demo, and the tutorial with its first "Next" step | both worked, with prebuilt binaries and anvil on another port |

## Findings

1. **High: another version convicts a true answer.** ac7ffc7a changed the chunk function, but the signed tag stayed `shardproof/4/request`. Given a bundle with the true answer for a quintic chunk, today's `evidence verify` exits with 1, and that of 80150ee convicts. The reverse follows, but was not run: a dishonest coordinator could have honest judges slash a worker of the earlier version. Raise the tag whenever the function changes, and test that.
2. **Medium: a liar can crowd out the votes against it.** A vote does not name its worker, and anybody may post one. The liar adds its own false replies to the public votes of 96 earlier cases, and fills three judges' 64 places without making a quorum. The reviewer signed stand-ins for those votes. All five judges then convicted it, but it was never accused, and withdrew. The judge should also sign the worker's address for the market.
3. **Medium: a restore can free an accused liar.** One judge was away, and a restore lost the verdict. That judge came back and objected, since it could fetch no bundle. The liar got a ticket, earned pay and withdrew. A bundle copied into the judge's folder is ignored, and `shardproof market` cannot be told to refuse a ticket, as recovery.md asks. The judge should replay such bundles.
4. **Low: `backup` with a wrong `--dir`** does not name the folder, and creates `blobs` in it. recovery.md does not say which folder of `up` to give.
5. **Low: staking.md omits steps:** making the keys, starting coordinators with `--market`, and giving the market the payer's `PRIVATE_KEY`.

## Only read, or not covered

Fee bidding, `--paid`, floods of accusations and the reading of several cells were only read. False lots, etcd, S3, load and the `cargo` commands were not tried.
