# A dead coordinator's last bid won it a cell again

**Found by.** One failure of `a_coordinator_that_no_worker_reaches_is_handed_no_cell`, on a busy machine.

**How it showed.** A bidder took a cell, was killed, and came back with no workers. It was handed the cell 0.3 s after its start, before it could have bid.

**Cause.** A leader takes a bid that differs from the one that it read last. The bidder must have bid once more just before it won. The cell came back between two reads, so that bid looked new.

**Fix.** A leader forgets a cell's bid when it hands that cell over.

**Cost.** A cell that returns so soon is handed over 1.5 s later.

**Test.** `a_bid_from_before_a_handover_does_not_count_when_the_cell_returns` forces the order.
