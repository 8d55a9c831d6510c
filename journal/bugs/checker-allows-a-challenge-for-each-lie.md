# The checker passed eight challenges with one convict

**How it showed.** Six more challenges were forged into a real record, in a run with one convict. The checker found no violation.

**Found by.** An independent review of 5b42e6e.

**Cause.** It allowed one more challenge, and one more failed proof, for each lie that a convict had logged. At 256 chunks one liar logs 85.
Two excuses for damage were too wide as well. A key that was damaged at any time excused every lie about its chunk, and any damaged upload excused replacing any live batch.

**Fix.** Both rules count convicts. A key excuses a lie only if it was damaged during that job. The excuse for replacing a batch has [an entry of its own](checker-excuses-replaced-batches.md).

**Tests.** `the_promises_hold_under_faults_and_each_check_can_fail` forges three challenges with one convict. `scripts/plant-bugs` has `lies-kept`.
