# `submit` died when its witness was rewritten

**How it showed.** The file was opened for writing while it was sent, and the client died of SIGBUS.

**Found by.** An independent review of 5b42e6e.

**Cause.** The witness is mapped.

**Fix.** A mapped file that is cut short now reads as zeros. The client compares the file's length and time with those from before it read, and reports an error in place of submitting.

**Test.** `a_witness_that_is_rewritten_while_it_is_sent_is_an_error` in `crates/service/cli/tests/api/following.rs`.
