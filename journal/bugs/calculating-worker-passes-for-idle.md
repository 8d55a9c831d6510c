# A drain called a calculating worker idle

**Found by** two independent tests, of the operator's tools and of clients' records.

**How it showed.** `POST /v1/drains` listed a worker as idle while a batch waited for its lot. An autoscaler would have stopped it.

**Cause.** A drain asked only the scheduler, which knows nothing of lots.

**Fix.** It asks the lots too. This costs nothing.

**Test.** `tests/core/drains.rs` in the coordinator.
