# A liar in a large run went free if its journal's blobs were lost

**How it showed.** In a run of over about 640 chunks, a leader died and both blobs of one barrier were lost. Workers then saw a second challenge with no verdict.

**Found by.** An independent review of [the first fix](lost-replies-free-a-liar.md).

**Cause.** Signatures that did not fit in one entry of the journal went to the blob store, beside the replies that they were to outlast.

**Fix.** They stay in the metadata store, in pieces of 96 KiB. Each piece is an entry of its own, and the barrier's record comes last and says how many pieces it has. So pieces that a dead leader left mean nothing.

5b42e6e kept no signatures apart. If it is replaced in the middle of a run, and replies that it stored for that run are lost too, no copy of them exists, and nobody can be convicted.

**Tests.** `so_is_one_in_a_run_of_many_chunks_that_has_lost_every_blob_of_its_journal` in the coordinator's `wiring.rs`. It replaces an expected failure that threw the signatures away by hand, and so could not tell where they are kept.

**Cost.** 150 bytes of the metadata store for each chunk and barrier, until the receipt: 12 MB for a run of 8,192 chunks. Smaller runs paid that already.
