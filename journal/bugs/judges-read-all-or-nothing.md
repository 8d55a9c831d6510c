# One cell that was away, or a long feed, stopped every judge

**Found by.** Independent tests of the chain's connectors and of suspected losses.

**How it showed.** Cell 1's etcd was down, and cell 0 convicted a staked liar. No judge voted, and the liar withdrew its stake. Behind 300,000 verdicts on free keys no judge voted either.

**Cause.** In each round a judge ran one `shardproof verdicts` for all cells from their start. That failed if any cell did, or if its output passed 64 MiB. `evidence fetch` and the list of cells both needed the leader of cell 0.

**Fix.** Each cell is a duty of its own. It reads a page at a time from its last place, with `verdicts --one-page`, and fetches with `evidence fetch --cell`. It keeps only the verdicts on staked workers, so no feed can fill a judge's memory. The feed is read again from its start in two cases: the last verdict is no longer at its number, as after a restore, or a new key has been staked. While cell 0 cannot list the cells, the judge tries the feeds of the cells beyond those that it knows.

A cursor on disk would save one pass after a restart. It would be one more file to mistrust, and a pass takes seconds.

**Lost bundles.** A later test of the connectors found that each bundle which a restore had given up held a judge for a minute, before any new liar was heard. A fetch now gives up after a second, and new cases go first.

**Lost verdicts.** A test of this fix found that one lost page of old verdicts kept every judge from all later ones. A judge now looks beyond a place that it cannot read, and comes back to it.

**The same function.** A failed objection returned before the judge looked at its funds, so an empty account never got the warning meant for it. And only the first objection was ever taken back, so one that kept failing held up the rest. They now take turns.

**Cost.** A judge reads the stakes in every round, and starts two children for each cell.

**Tests.** `judges_vote_on_the_verdict_of_one_cell_while_another_is_away`, and those of the market's `judge/cases.rs` and `adjourned.rs`.
