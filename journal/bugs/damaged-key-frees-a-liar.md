# A liar went free if its chunk's key was damaged

**How it showed.** A worker lied in a chunk whose shard was damaged in the blob store. The job failed as `witness_lost`, and nobody was convicted once the shard was mended.

**Found by.** An independent review of 5b42e6e, in the documents.

**Cause.** A replay that could not read its inputs was dropped. The receipt then replaced the journal, which had the liar's signature. An audit that met such a loss also dropped the convictions that it had already reached.

**Fix.** The job still fails at once. The replay is tried again until the key can be read, at first every second and in the end every minute. The receipt waits for it, as for any trial, so the journal and the witness stay.
A new leader finds the same chunk in its audit, which goes on with the other chunks and then waits too. A lie that passes every check needed [a further fix](blame-ends-with-its-leader.md).

The simulator's seed 281 then showed the liar paid for the batch's next run, which was proved before the trial was tried again. So a proof's receipt now follows those of its batch's failed runs.

A key may never be mended, and each run that waits holds a witness. So at first the wait ended after a day, and eight runs of a tenant waited at most. It now has no limit, and [the circuit is paused](key-mended-too-late.md) instead.

**Tests.** `a_liar_whose_chunk_has_a_damaged_key_is_convicted_once_that_is_mended` and `a_receipt_waits_a_day_for_that` in the coordinator's `wiring.rs`. The simulator waits a minute, and mends a key that no job needs only after that.

**Cost.** That run's workers wait for their pay. If the key is mended they get it, where their lines used to be `unchecked`.
