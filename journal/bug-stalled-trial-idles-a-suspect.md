# A trial that waited for a key left its suspect idle

**How it showed.** A chunk with one signer failed a check, and its shard was damaged. That worker got no work of any job for a day. It may be honest, since true answers fail the checks on a bad witness. With one worker, the service stood still.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** A suspect gets no work until its trial ends, and the trial waited for the key.

**Fix.** A trial that meets a damaged key no longer has a suspect. A liar gains nothing that a new key would not give it, and is still convicted once the key is mended.

**Test.** `a_suspect_whose_trial_waits_for_a_key_is_not_left_idle` in the coordinator's `late_trials.rs`.
