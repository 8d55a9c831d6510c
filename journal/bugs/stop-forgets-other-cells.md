# A coordinator that stopped saved only cell 0's last mark

**Found by.** The author of [the fix for cell 0](observers-stop-counting.md).

**How it showed.** After SIGTERM, the file of seen marks for cell 1 lacked marks that the coordinator had shown.

**Cause.** The command knew only cell 0's file.

**Fix.** Each cell's node looks at its bucket and saves as it stops.

**Cost.** One listing and one synced file for each cell, side by side.

**Tests.** `a_coordinator_that_is_stopped_remembers_the_last_mark_of_every_cell`.
