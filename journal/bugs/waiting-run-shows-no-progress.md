# A run that waited for its cut key seemed to have gone back

**Found by.** The suite, on the first full run after [a leader learnt to begin without a cut key](damage-passes-for-an-outage.md). No release had the bug.

**How it showed.** Both copies of a cut key gave errors, and the leader changed. A job of that circuit had shown some barriers passed, and now showed none, in the same run and with no verdict.

**Cause.** A job's record has its progress only once the run has ended. A new leader read it from the journal when it took the run over, and that now waits for the key.

**Fix.** The leader reads the progress of a waiting run from its journal at once, which needs no key.

**Test.** `nor_does_a_blob_that_gives_errors` in `damage/main.rs`, unchanged: the case `Unreadable keys/* (cut key) (all copies)`.
