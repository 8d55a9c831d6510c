# After a change of leader, a call deadlocked on its tenant's allowance

**How it showed.** A `submit` with a chunked body, or one for a circuit of large chunks, got no answer from a new leader. The tenant's other transfers hung behind it.

**Found by.** An independent review of 5b42e6e.

**Cause.** The call held part of the allowance for its body, and waited for more to read the upload's packs back.

**Fix.** Packs that are read back have room of their own.

**Test.** `a_body_of_unknown_length_is_answered_by_a_new_leader`, in the API tests.
