# A Garage node that was killed lacked blocks for good

**How it showed.** A node was killed under writes, and started again. It said `caught up`, and lacked acknowledged blocks that both peers had. Nothing was lost, but those blobs stayed on two disks.

**Found by.** An independent tester of the operator's commands.

**Cause.** It had each block's row, and the order to fetch the block waits up to two seconds in memory. The script went over all blocks only for a new disk, or after an interrupted catching up.

**Fix.** Every start goes over all blocks before it serves. Catching up ends with a stop of the server too, so it goes over them once more in the background.

**Test.** `a_node_fetches_a_block_whose_row_it_has_already` in `crates/testing/lab/tests/stores/operations.rs`. The pass in the background has none: it takes a put that is under way at that very stop.

**Cost.** Each pass is one synced commit for each block, of at most a megabyte. At 2 ms a sync, a node with 100 GB returns over three minutes later. `resume` still serves at once.
