# One cell's outage hid every cell's workers and verdicts

**Found by.** A review of the cells.

**How it showed.** While any cell had no leader, `workers` and `verdicts` printed nothing. `workers` had no way to name a cell.

**Cause.** Both gave up at the first cell's error.

**Fix.** They read each cell apart, print what came, and then fail with the numbers of the missing cells. `workers` takes `--cell`.

We left the API's lists, `receipts` and the CSV exports whole. A program would take a part for all, and a market would underpay. A new tenant still waits for cell 0, since two cells could otherwise both adopt it.

**Cost.** `workers` makes one call more, and one for each cell.

**Test.** `a_cell_that_is_away_hides_no_other_cells_workers_or_verdicts`.
