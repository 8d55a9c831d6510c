# Feeds, backups and checks with several cells

**The problem.** Each [cell](cells.md) numbers its own receipts and verdicts, and has its own stores. A market that read one feed would underpay without knowing it, and a backup of cell 0 would pass for the whole service.

## Feeds

| option | why not, or why |
|---|---|
| One merged feed, numbered by cell 0 | Every receipt would wait for one leader, and a restore of any cell would fork all. |
| A read with no cell means cell 0 | An older market would go on paying, for a part of the work. |
| **A read with no cell is refused once there are several** | An older market stops with a clear message. A tenant's read needs no cell, since its own feed is all that it may see. |

A receipt is signed with its cell, so that `tally` can follow each chain offline. Its `history` could not serve, since a restore changes that. Cell 0 is left out, so earlier receipts keep their bytes.

After a fork, `receipts --resume` fails until the market holds a receipt of the new history. Had it named only the forked cell, an idle one would have held up the pay of all others. So `forked_at` has a number for each cell, which `--from` takes as it is.

The first version asked every service for its cells. An independent review found that this broke the documented upgrade, in which the market's commands go first. A service with no such route now counts as one cell.

## Backup and restore

Cell 0's records are taken first, since they list the cells, and written last, so an unfinished backup has none. Both commands also look for cells beyond that list, which a restored cell 0 may lack.

A restore first prepares every cell, which writes no record. It takes them over only if none would lose anything. The plan had `restore` rebuild the directory of tenants. Cell 0's leader does that instead, so one cell can be restored while the others serve.

## The campaign

The checker splits a record by cell, and holds each part to every promise. Both runs were `campaign run --cells 3 --log-gates 10`, with seed 1, on a machine at a load of over 100.

| stores | result |
|---|---|
| on a shared disk | Not judged. A wiped Garage node had fetched 2,916 of 3,919 blocks when the campaign's two minutes for that ran out. We did not try one cell on that disk. |
| in memory | 29,318 calls, 1,172 jobs, all 22 kinds of fault and 44 verdicts. No promise broke. |

The campaign does not yet cut coordinators off from each other, or add a cell while it runs.
