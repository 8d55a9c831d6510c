# `restore --cell` took a wrong folder for no backup

**Found by.** An independent test of the operator's tools.

**How it showed.** With `--from BACKUP/cells/1` it exited with 0 and copied nothing, and the cell's lost keys stayed lost.

**Cause.** A missing `cells/N` counted as no `--from`, and a restore without one checks no blob.

**Fix.** The folder must be a backup of this service. If it lacks a cell, that cell's blobs are checked all the same, and each that is missing is listed.
We also let `backup` look beyond a lost cell for later ones, and undid that: the table of a cell to come, whose stores were not up yet, failed every backup.

**Cost.** Such a cell's blobs are read once.

**Tests.** `a_folder_without_the_cell_…`, in `operator/cells/wrong_backups.rs`.
