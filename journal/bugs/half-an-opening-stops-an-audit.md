# Half an opening stopped an audit

**Found by.** The simulator, with `--stacked` and seeds 842002264 and 842021209.

**How it showed.** The audit of a run with no proof panicked, and was put off to be tried again.

**Cause.** Under powers of tau an opening takes two barriers, and this run ended between them. A convict shared a chunk with another signer, so the audit put the convict's steps right and checked the chunk again. `check_chunks` took any history that reached the opening for a whole one, and read a share that was not there.

**Fix.** Half an opening fails the check, as every shorter history does. The other signers' steps are then replayed.

**Cost.** That replay.

**Test.** `only_a_whole_attempt_passes_the_checks` cuts a history at every barrier. It panics without the fix.
