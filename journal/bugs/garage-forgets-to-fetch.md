# A Garage node that was killed can lack blocks for good

**How it showed.** A node was killed under writes, and started again. It said `caught up`, and lacked acknowledged blocks that both peers had. Nothing was lost, but those blobs stayed on two disks.

**Found by.** An independent tester of the operator's commands.

**Cause.** It had each block's row, and the order to fetch the block waits up to two seconds in memory. The script went over all blocks only for a new disk, or after an interrupted catching up.

**A fix that was undone.** Every start went over all blocks before it served, and once more in the background. That is one synced commit for each block. Under load one node then took a minute to return and another over two, and `a_rolling_restart_fails_no_request` failed. The pass was probably the cause: the log does not show which step took the time. A large store would take far longer, with one node less all that time.

**Fix.** The patch gives Garage a pass of its own at each start, which queues only the blocks that a row needs and the disk lacks. It writes nothing for the others, and deletes nothing.
The script waits for that pass, and for the orders that the node had queued before it stopped. The server that then serves makes the pass too, in the background, since the one that caught up is killed.

**Test.** `a_node_fetches_a_block_whose_row_it_has_already` in `crates/service/lab/tests/stores/operations.rs`.

**Cost.** One `stat` for each block, twice at each start.
