# A trial that waited for a key left its suspect idle

**How it showed.** A chunk with one signer failed a check, and its shard was damaged. That worker got no work of any job for a day. It may be honest, since true answers fail the checks on a bad witness. With one worker, the service stood still.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** A suspect gets no work until its trial ends, and the trial waited for the key.

**Fix.** Without the key nothing can tell a liar from an honest suspect. So once its trial meets a damaged key, the suspect is kept out of that circuit's jobs alone, where another lie would fail the job and convict nobody. So is the signer of junk that cannot be replayed.
It works for every other circuit. It is let back within a minute of the key's being mended.

A first version let the suspect work everywhere. An independent review of the fixes showed that one key then failed every job of the circuit.

**Tests.** `a_suspect_whose_trial_waits_for_a_key_works_for_other_circuits` and the next in the coordinator's `late_trials.rs`.

**Cost.** An honest suspect has no work of that circuit until it is registered again, or the leader changes.
