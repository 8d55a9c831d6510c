# A run that 5b42e6e began had no signatures apart from its replies

**How it showed.** A run with a lie in it was taken over from 5b42e6e. A blob of its replies was then damaged, and the leader changed again. The workers saw a second challenge, and nobody was convicted.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** Signatures were [kept apart](bug-lost-signatures-free-a-liar.md) only when a barrier passed.

**Fix.** A leader that takes a run over records each such barrier again, with its signatures.

**Test.** `a_run_of_format_6_gets_its_signatures_kept_apart_when_it_is_taken_over` in the coordinator's `late_trials.rs`.

## Still open

The replies may be gone before the takeover: their blob is damaged, or the earlier leader was killed before it had stored it. That blob was the only copy of the signatures, and a worker is convicted only on its signature. So no fix exists.
The job is still proved. `its_liar_is_convicted_though_the_replies_were_lost_before_that` is expected to fail.
