# A plain upload did not notice that its witness was rewritten

**How it showed.** The tenant wrote its next witness over the file while that was being sent. The service got parts of both, and `submit` returned a job that had failed on a witness which was true.

**Found by.** An independent review, by reading. The tests then reproduced it in all three clients.

**Cause.** The service makes the job when the last byte arrives, and no client looked at the file while it sent it. A circuit's file was sent in the same way.

**Fix.** A client notes each file's inode, length and times before its first call. It compares them after it reads each megabyte, and before it sends that. So the service gets only
bytes of the file as it was, and the call ends with an error and no job.

An independent tester found that the Rust client first fetched the circuit's key, which can take minutes, and so could submit the next batch's statement. And `cp -p` hid a rewrite, since only the time of writing was compared.

**Still open.** A write through a mapping that is open already changes no time. Hashing the file before it is sent would double the reading, and only move the gap: such a write during that
first pass goes unseen too, and nothing reads a whole file at one instant. The job then fails on its witness, or proves the statement that was opened. `tests/known_issues/bug_mapped_witness.py` shows it.

**Test.** `a_witness_that_is_rewritten_while_it_is_sent_is_an_error` in `crates/service/cli/tests/api/following.rs`, and `check_rewriting` in `crates/service/cli/tests/clients/faults.rs`, for Python and TypeScript.

**Cost.** Two `stat` calls a megabyte.
