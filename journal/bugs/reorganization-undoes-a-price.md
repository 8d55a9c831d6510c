# A reorganization undid a change of price

**Found by.** [A review of pay](../reviews/pay.md), by reading, and then on real processes.

**How it showed.** A market posts at a price of 10, and restarts at 5. A run begins. The market restarts once more, and the chain then loses its last posts, back to one before the post at 10. Runs that began at prices of 10, 10 and 5 were paid 30.

**Cause.** The books keep a list of prices for each root, and wrote a change only into the list of the root that the contract had at that moment. When the contract showed an earlier root, that list lacked the change. The market then made the change again, from its own latest start.
By the same code, a post of the old process that is mined after the restart could move the change to the time of its block. We did not reproduce that on a chain.

**A wrong guess.** We first expected it with no reorganization, whenever a post awaited its confirmations. The market reads the payroll at the latest block, so that held.

| option | why not, or why |
|---|---|
| Write a change into the list of every root | Books keep each root for good, so that is thousands of lists. |
| Keep the changes that are not yet final in a table | The market would have to learn when a post is final. |
| **Go on with the list in force, if it extends the root's** | Nothing new is stored. A post with any other list still has the last word. |

**What is left.** A change is kept clear of posted runs once, when it is made. So with a slow clock, the runs of a post that is mined later can get the new price. [Clocks are trusted](../../docs/fault-model.md#who-is-trusted) for prices.

**Test.** `a_change_of_price_outlasts_an_earlier_post_that_is_mined_late_or_comes_back`.
