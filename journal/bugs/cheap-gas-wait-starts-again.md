# A batch waited for cheap gas beyond `--max-wait`

**Found by.** An independent test of the clients and connectors.

**How it showed.** Batch 1 still waited 37 s after its submission, with a limit of 20, since batch 0 had come later.

**Cause.** Only the first batch's age counted.

**Fix.** The oldest of the queued batches counts.

**Cost.** One call to the service for each batch that waits.

**Tests.** `an_overdue_batch_does_not_wait_for_cheap_gas_behind_a_younger_one`.
