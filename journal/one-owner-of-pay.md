# One owner of what a worker is owed

**Problem.** The rules lay in five places: `tally`, claims and their reconciliation in the protocol, the market's books, and the worker's record. The books and `tally` each set settled claims off against a receipt in their own code.

**Chosen.** The crate `pay` has them all, with no I/O. The books' entry became `RunAccount`, with the same JSON, and `tally` now keeps one for each run that has a claim. The books keep only tables and wei, and the worker only its files.

**What that found.** The two had drifted. A claim of an earlier version does not say what its receipt credited. If a restore then gave the run another receipt, the books set the claim off, and `tally` did not. For a receipt of 10 and a claim of 6, the books owed 4 and `tally` 10. The books' test now asks both.

| rejected | why |
|---|---|
| Have `Reconciliation` use `RunAccount` too | It asks what a receipt lacks, from notes that the books never see. The two share `Settled::rest`. |
| Put what a receipt credits there too | That follows from a journal and an audit, so it is in the leader's core, in `proving/receipts`. |
