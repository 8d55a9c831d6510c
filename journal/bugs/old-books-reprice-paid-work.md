# Old books gave paid work a new price

**Found by.** An independent test of the market.

**How it showed.** Work was paid at 10 gwei, the price was cut to 5, and the market's folder came back from a backup. The next three batches earned nothing. After a rise, old work was paid again.

**Cause.** Only the books knew from which receipt a price held.

**Fix.** Each post carries the earlier prices, by cell and receipt, behind its arguments. Deployed contracts ignore those bytes. Books that lack the last post read every feed, find that transaction by the time in the contract, and give each receipt its price.
Receipts that the books have posted themselves keep their prices, and no post counts that is older than one they have agreed with.

An independent test broke our first version in five ways. Its search for the post failed at a block that the node had dropped. It rebuilt for an old post that a lagging node showed. It repriced what earlier books knew, by a post that had no prices. Its upgrade inferred a false price for books that had run with `--paid`.
And it counted whatever a worker had collected as earned, which paid lost receipts twice, since their claims stand too. That rule is gone.

**Options.** Refusing old books leaves no way on. Posting each worker's sum would be exact even for lost receipts, but costs gas for every key that ever earned. Events have no price, and many nodes limit logs.

**Cost.** [About 7 bytes](prices-outgrow-a-post.md) in each post for each cell and change of price. A rebuild needs a node that has the last post's block.

Posts of earlier versions have no prices, so [the upgrade works them out](upgraded-books-forget-their-prices.md).

**Tests.** `rebuilt_books_keep_the_price_that_each_receipt_was_paid_at`, and the unit tests of `prices.rs` and `books/`.
