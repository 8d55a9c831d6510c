# After a restore, a claim stood for work that the contract had paid

**Found by.** An independent test of the clients and connectors.

**How it showed.** The market paid three runs, and a restore lost their receipts. Checked against the feed, the worker's claim stood for all three. `tally` refused the market's own files, so nothing added up what had been paid.

**Cause.** Only the market's books had those receipts. The restored feed looks the same whether or not anybody read them, so no offline check of it can tell.

**Fix.** `claim` takes `--market-url`, which the manual already has exported for every command of a market. It asks what the books count for each run of the claim, and `Hearing` takes that as paid.
`tally` now follows new files across a fork, if the history changes there. The market no longer writes a receipt to its folder again as it searches for the fork.

An independent test found that our first version only ever lowered a claim. If a run had ended twice, the feed's receipt passed for the one that was paid, and its worker got nothing. `a_second_receipt_is_owed_beyond_what_the_contract_paid_by_the_first` now covers that.
It also took a run that earlier books have only in their sums for unpaid, and counted runs for keys with no stake. `a_run_that_was_paid_at_an_unknown_cost_is_not_owed_without_its_receipt` and `the_market_counts_nothing_against_the_claim_of_a_key_that_it_cannot_pay` cover those.

**Options.** See [paying once](../paid-once.md#receipts-that-both-have-lost).

**Cost.** With that variable set, `claim` needs the market to be up. Folders that earlier versions wrote across a fork still overlap, and `tally` still refuses those.

**The script** that showed it did not export `SHARDPROOF_MARKET_URL`. A copy that does so holds.

**Tests.** `no_claim_stands_against_the_restored_feed_for_what_the_contract_has_paid` and `new_receipts_may_fork_too_but_only_at_a_restore`.
