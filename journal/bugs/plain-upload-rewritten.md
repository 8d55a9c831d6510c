# A plain upload did not notice that its witness was rewritten

**How it showed.** The tenant wrote its next witness over the file while that was being sent. The service got parts of both, and `submit` returned a job that had failed on a witness which was true.

**Found by.** An independent review, by reading. The tests then reproduced it in all three clients.

**Cause.** The service makes the job when the last byte arrives, and no client looked at the file while it sent it. A circuit's file was sent in the same way.

**Fix.** A client notes each file's inode, length and times before its first call. It compares them after it reads each megabyte, and before it sends that. So the service gets only
bytes of the file as it was, and the call ends with an error and no job.

An independent tester found that the Rust client first fetched the circuit's key, which can take minutes, and so could submit the next batch's statement. And `cp -p` hid a rewrite, since only the time of writing was compared.

**Through a mapping.** A write through a mapping that is open already changes no time. So a client now hashes each megabyte before its first call, and compares it when it reads it again to send it.
The Rust client slices from a mapping of its own, which [needs more](#changed-and-changed-back).

Nothing reads a whole file at one instant, but if each block is the same in both passes, the file held just that between them. So a mixture of two witnesses is never sent. A rewrite that is complete
before the first pass gets to it is like one before the call.

An independent review of that fix found that Python then noted each file's times only after it had hashed the files before it, and so missed a plain write to a later one. It now notes all first
(`python_notices_a_write_to_one_witness_while_it_hashes_another`).

**Test.** `a_witness_that_is_rewritten_while_it_is_sent_is_an_error` and `so_is_one_that_is_rewritten_through_a_mapping` in `crates/service/cli/tests/api/following.rs`. For Python and TypeScript, `check_rewriting` and `check_mapping` in `crates/service/cli/tests/clients/faults.rs`.

**Cost.** A file is read once more before the first call, and is hashed twice. The Rust client reads it twice more if it slices, on eight threads.

## Changed and changed back

**How it showed.** The Rust client sliced from its mapping, and compared the file only afterwards. So a block that was changed and changed back meanwhile went unseen, and the job failed on a true witness.

**Fix.** The slicer now gets only values that were compared. Before it starts, the client reads each megabyte again, compares it with its hash, and keeps a fingerprint of each 128 bytes of it. To read a value, the slicer
copies that block from the mapping, compares the copy with its fingerprint, and uses the copy (`crates/snark/circuit/src/pinned.rs`). One that differs ends the call with an error and no job. This replaces the comparison afterwards.
The public inputs come from the compared megabytes, and no longer from a mapping.

A private copy of the file would take its whole length in memory or on disk, for each of a batch's witnesses. Hashing a megabyte at each read would hash the whole file for each chunk of a circuit that reads all over it.

A fingerprint has 32 bits, so a changed block passes once in 2^32. The writer is the tenant's own program, and no adversary.

**Test.** `so_is_one_that_is_changed_under_the_slicer_and_changed_back` in `following.rs`, and `a_pinned_witness_gives_each_value_as_it_was_or_not_at_all` in `crates/snark/circuit/tests/files.rs`.

**Cost.** A client that slices holds a 32nd of its witnesses' length in memory, and writes nothing to disk. It reads the files as often as before, but its first slice now waits for the pass that its submission used to wait for.
Each block that a chunk reads is hashed once more.
