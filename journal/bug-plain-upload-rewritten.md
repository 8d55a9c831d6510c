# A plain upload did not notice that its witness was rewritten

**How it showed.** The tenant wrote its next witness over the file while that was being sent. The service got parts of both, and `submit` returned a job that had failed on a witness which was true.

**Found by.** An independent review, by reading. The tests then reproduced it in all three clients.

**Cause.** The service makes the job when the last byte arrives, and no client looked at the file while it sent it. A circuit's file was sent in the same way.

**Fix.** A client notes each file's inode, length and times before its first call. It compares them after it reads each megabyte, and before it sends that. So the service gets only
bytes of the file as it was, and the call ends with an error and no job.

An independent tester found that the Rust client first fetched the circuit's key, which can take minutes, and so could submit the next batch's statement. And `cp -p` hid a rewrite, since only the time of writing was compared.

**Through a mapping.** A write through a mapping that is open already changes no time. So a client now hashes each megabyte before its first call, and compares it when it reads it again to send it.
The Rust client, which slices from a mapping of its own, compares the public inputs when it has read them, and the whole file before it submits.

Nothing reads a whole file at one instant, but if each block is the same in both passes, the file held just that between them. So a mixture of two witnesses is never sent. A rewrite that is complete
before the first pass gets to it is like one before the call.

An independent review of that fix found that Python then noted each file's times only after it had hashed the files before it, and so missed a plain write to a later one. It now notes all first
(`python_notices_a_write_to_one_witness_while_it_hashes_another`).

**Test.** `a_witness_that_is_rewritten_while_it_is_sent_is_an_error` and `so_is_one_that_is_rewritten_through_a_mapping` in `crates/service/cli/tests/api/following.rs`. For Python and TypeScript, `check_rewriting` and `check_mapping` in `crates/service/cli/tests/clients/faults.rs`.

**Cost.** A file is read once more before the first call, and is hashed twice. The Rust client reads it twice more if it slices, on eight threads.

## Still open

The Rust client slices from a mapping, and compares the file only afterwards. So a block that is changed and changed back meanwhile goes unseen, and the job fails on its witness. Files that are sent as they are
do not have this bug. No fix has been tried. The slicer could read a private copy, made of blocks that were compared, which costs the witness's size in memory or on disk.

`tests/known_issues/bug_witness_changed_back.py` shows it, and is expected to fail.
