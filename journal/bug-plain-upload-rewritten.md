# A plain upload did not notice that its witness was rewritten

**How it showed.** The tenant wrote its next witness over the file while that was being sent. The service got parts of both, and `submit` returned a job that had failed on a witness which was true.

**Found by.** An independent review, by reading. The tests then reproduced it in all three clients.

**Cause.** The service makes the job when the last byte arrives, and no client looked at the file while it sent it. A circuit's file was sent in the same way.

**Fix.** A client notes each file's inode, length and time before it reads the public inputs. It compares them after it reads each megabyte, and before it sends that. So the service gets only
bytes of the file as it was, and the call ends with an error and no job.

**Test.** `a_witness_that_is_rewritten_while_it_is_sent_is_an_error` in `crates/service/cli/tests/api/following.rs`, and `check_rewriting` in `crates/service/cli/tests/clients/faults.rs`, for Python and TypeScript.

**Cost.** One `stat` call a megabyte.
