# Losing etcd lost published proofs, although the bucket was whole

**How it showed.** After `restore` on an empty etcd, the last 16 batches and receipts, all live jobs, every verdict and every revocation were gone. Batch 0 was then published again with another statement.

**Found by.** An independent review of 5b42e6e, and an independent check of its promises.

**Cause.** Recent records were only in the metadata store. An inventory, a digest, shelves and a provisional restore each patched one way in which the two stores could fall out of step.

**Fix.** The leader already wrote a mark into the bucket before each answer. That mark now holds the records: all of them, or the changes since a checkpoint of its own term. So the bucket alone rebuilds the metadata store, and those four mechanisms are gone.

Three things make it safe. A mark holds the records exactly as they were when its name was committed, and no name is written twice, so a late PUT changes nothing. A mark counts only if the term still leads after it was written. And `restore` writes a fence before its last look, so the former owner acknowledges nothing that it misses.

A first version wrote the previous term's last mark again, with later records. A rollback to that mark's commit would then have passed unseen. Now a record keeps the last mark of each term, and a name that may be unused is simply passed over.

**Tests.** `api/restoring.rs`: `an_older_metadata_file_catches_up_from_the_marks` and the two after it. `store/tests/sealed/`: `every_mark_gives_all_the_records`, `a_restore_has_what_the_former_owner_acknowledged_while_it_looked`. `api/upgrade.rs` for stores of format 6. The simulator's `so_do_three_hundred_that_lose_the_metadata_store`.

**Cost.** Store format 7, with no way back. Marks are no longer empty, and the leader keeps a second copy of the records in memory. After a restore, live jobs start their runs again.
