# One cell's outage hid every cell's workers and verdicts

**Found by.** A review of the cells.

**How it showed.** While any cell had no leader, `workers` and `verdicts` printed nothing. `workers` had no way to name a cell.

**Cause.** Both gave up at the first cell's error.

**Fix.** They read each cell apart, print what came, and then fail with the numbers of the missing cells. `workers` takes `--cell`.

We left the API's lists, `receipts` and the CSV exports whole. A program would take a part for all, and a market would underpay. A new tenant still waits for cell 0, since two cells could otherwise both adopt it.

**Evidence.** Without `--cell`, one leader asked the others for a bundle, so `evidence fetch` failed while they could not reach each other. The client now asks each cell's leader itself after such a refusal. `and_fetches_evidence_without_knowing_its_cell` shows it.

**Still open.** No fix serves a new tenant meanwhile. Another cell cannot tell it from one whom cell 0 adopted just before it went away, and two homes would give one batch number two statements. `a_new_tenant_is_served_while_cell_0_is_away` is expected to fail.

**Cost.** `workers` makes one call more, and one for each cell.

**Test.** `a_cell_that_is_away_hides_no_other_cells_workers_or_verdicts`.
