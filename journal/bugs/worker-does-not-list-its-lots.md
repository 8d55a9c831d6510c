# A worker's record did not list its lots

**Found by.** `tests/pay/run.py`, with seed 1.

**How it showed.** A run was proved, the market read its receipt, and the coordinator lost its disk 110 ms later. The contract paid a worker 374,242 core-microseconds, nearly all for lots, of which its record had no trace.

**Cause.** Notes go out once a second, so none had come. The worker's own list had its steps, and not its lots.

**Fix.** The record lists each lot that the worker has answered, as `calculated`.

The pay was right, and [the audit](../paid-once.md#on-real-processes) had overlooked that a restore can lose all of a run's notes.

**Cost.** About 60 bytes for each run with lots.

**Tests.** `tests/pay/run.py`, when a restore falls in that second, and `a_workers_record_lists_each_lot_that_it_is_paid_for`.
