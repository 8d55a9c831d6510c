# `market --paid` was ignored for receipts that it had read

**Found by.** An independent test of the market.

**How it showed.** The market counted three receipts and could not post. They were paid by hand and given as `--paid`, and the worker collected them again.

**Cause.** The books had only each worker's sum, so nothing could be taken off. A claim too was set off only if it was given before its run's receipt was read.

**Fix.** The books have an entry for each run: its costs, its price, and what was paid by hand. The sums change only together with an entry, so the order of receipts and payments no longer matters. Earlier books get entries from their `receipts/`, if those give their sums at the last price.

**Options.** Replaying `receipts/` at each start needs no entries, but can read half a megabyte for every run that there ever was.

**Cost.** About 60 bytes for each worker and run. A root that was posted stays valid, so what was also paid by hand then comes out of later pay.

**Still open.** Earlier books with several prices, or with payments by hand, do not say what each run added. The market warns if `--paid` names such a run, and leaves it.

**Tests.** `receipts_that_are_paid_by_hand_after_…` in `staking/pay.rs`, and the unit tests of `books/`.
