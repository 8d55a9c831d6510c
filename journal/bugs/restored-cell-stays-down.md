# A cell that was restored at a new address stayed down

**Found by.** An independent check of clients' records against the promises.

**How it showed.** `restore --cell 1` exited with 0, but the running coordinators dialled the lost etcd until they were restarted.

**Cause.** A coordinator read a cell's table in `--cell-stores` only once.

**Fix.** It reads the table every two seconds, and moves the cell once the stores that are named there are the cell's own and could be led on, and the former ones have no leader. So a table may be corrected before the restore, and a mistake in it stops nothing.
Only the two handles move. The cell's node stays, since the gateway and the API hold it. Exiting, so that a supervisor restarts the process, would have stopped the other cells.

**Cost.** Until the next restart, workers read a moved bucket through the leader. A cell that was given up is a new deployment, and moves only with a restart.

**Tests.** `a_cell_that_is_restored_at_new_addresses_…`, in `api/backup/own_stores.rs`.
