# One cell's outage stopped the whole dashboard

**Found by.** An independent test of the dashboard.

**How it showed.** While any cell had no leader, an open page stood still, and a new one showed no panel.

**Cause.** It asked for all cells' counts in one call, and gave up at the first error. [The commands had done the same](one-cell-hides-all-lists.md).

**Fix.** It reads each cell's counts apart, shows the cells that answer, and names the others.

**Cost.** A call for each cell at each refresh. The chart of capacity stands still meanwhile, since a part of it would mislead. Only cell 0 lists the cells, so without that one the page still says that it is out of date.

**Test.** The end of `a_verdict_its_evidence_and_the_counts_are_found_in_any_cell`.
