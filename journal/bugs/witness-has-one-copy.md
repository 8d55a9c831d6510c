# One bad file lost an acknowledged witness

**Found by.** A reading of the manual, which admitted it.

**How it showed.** On a single coordinator, a flipped bit in a pack failed its job as `witness_lost`.

**Cause.** The embedded store had one copy of each pack.

**Fix.** It writes each pack twice. A read that fails in any way turns to the copy, and mends the first. A backup takes one, and a restore writes both.
S3 gets no second copy, since it keeps its own: our Garage has three, and reads a peer's block when its own is bad. Proofs, evidence and receipts were stored twice already.

**Cost.** A single coordinator writes each witness twice before it acknowledges it, and witnesses take twice the room that their quota says.

**Tests.** `no_one_bad_file_loses_an_acknowledged_witness`, in `api/damaged_blobs.rs`. The tests there that need a lost pack now harm both copies.

`a_proof_in_a_blob_keeps_its_bytes_with_one_bad_file_or_when_it_is_made_again` shows the same for proofs, and passed at once. A proof is a function of its witness. So if both copies are destroyed, only that witness or a backup gives the same bytes.
