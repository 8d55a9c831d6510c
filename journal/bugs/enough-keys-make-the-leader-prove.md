# Enough keys make the leader compute a whole proof

**Still open.** Any fix gives up another promise.

**How it shows.** With `B` barriers, `B + 1` keys each take more chunks than the leader replays, and spoil one attempt. The leader computes attempt `B + 2` alone.

**Found by.** An independent review of 5b42e6e.

**Cause.** That attempt is what bounds the number of attempts.

**Why.** Three things are promised: a job takes at most `B + 2` attempts, it never fails on a worker's word, and the leader never computes a whole proof. Let a new key answer every request of each attempt falsely.
No worker has then given a true answer, so after `B + 2` attempts there is a proof only if the leader has computed all of it. One of the three must go.

| what goes | what enough keys then do |
|---|---|
| The bound on attempts | They hold the job until its deadline, and its journal grows with each attempt. |
| Never failing on a worker's word | They fail any job, and with it hold all of its tenant's later batches. |
| **Never computing a whole proof** | The job is late by one proof on the leader's cores, and each key is convicted. |

The last does the least harm, and is the default. `--max-attempts` of `B + 1` or less chooses the second, though the blame at that limit still replays every chunk that fails a check.

**Giving up the bound, which was built and taken back.** The requirements allow delay, so we removed the last attempt's special rules. To bound the journal, each attempt after the 32nd began with a rest that doubled from 1 s. Placement also avoided strangers who had joined since the run's first failure.
The timed tests of colluders passed before that last rule, and the first thousand seeds of the simulator with it. But in seed 33 of `--stacked`, liars that came back with new keys spoiled every attempt, and a true job had not ended after 30 minutes. That is worse than one proof on the leader.
What is left to try: after some failures, take an answer only once two workers agree on it, so that a lone new key spoils no attempt.

**Tests.** `no_number_of_keys_makes_the_coordinator_compute_a_whole_proof` in `accountable`'s `blame.rs` is expected to fail.
