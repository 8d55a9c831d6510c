# Enough keys made the leader compute a whole proof

**How it showed.** With `B` barriers, `B + 1` keys each take more chunks than the leader replays, and spoil one attempt. The leader computes attempt `B + 2` alone.

**Found by.** An independent review of 5b42e6e.

**Cause.** That attempt is what bounds the number of attempts.

**Why.** Three things are promised: a job takes at most `B + 2` attempts, it never fails on a worker's word, and the leader never computes a whole proof. Let a new key answer every request of each attempt falsely.
No worker has then given a true answer, so after `B + 2` attempts there is a proof only if the leader has computed all of it. One of the three must go.

| what goes | what enough keys then do |
|---|---|
| The bound on attempts | They hold the job until its deadline, and its journal grows with each attempt. |
| Never failing on a worker's word | They fail any job, and with it hold all of its tenant's later batches. |
| **Never computing a whole proof** | The job is late by one proof on the leader's cores, and each key is convicted. |

We first chose the last. But the requirements forbid it, and allow delay, so the bound on attempts has now gone instead. A low `--max-attempts` chooses the second, though the blame at that limit still replays every chunk that fails a check.

**Our first try was taken back.** The requirements allow delay, so we removed the last attempt's special rules. To bound the journal, each attempt after the 32nd began with a rest that doubled from 1 s. Placement also avoided strangers who had joined since the run's first failure.
The timed tests of colluders passed before that last rule, and the first thousand seeds of the simulator with it. But in seed 33 of `--stacked`, liars that came back with new keys spoiled every attempt, and a true job had not ended after 30 minutes. That is worse than one proof on the leader.

That try steered placement, which the backstop overrides and which that seed's liars control.

**Fix.** No attempt runs on the leader. At its second failure a run closes its *roll*: workers who join later are set aside for it, like convicts, on every path. The roll opens only if nobody on it is left, or a barrier outlasts a wait that doubles. So each failure takes a key off a list that stops growing once it has an honest worker. Rests after the 32nd attempt bound a run that has only liars.

| option | why not |
|---|---|
| Have two workers agree on each late answer | Not built. Two new keys agree as easily as one lies, so it needs a roll too. It doubles the work, needs lines of pay for the second answers, and stops a fleet of one. |
| Ask only proven workers | A deployment's first job has none, and a liar becomes proven by one true answer in another job. |
| Close the roll at the first failure | Most failures are one liar's, and new machines could then not help the rerun. |
| Never open the roll | One worker that sits on it would hold the job until its deadline. |

**Cost.** A job can take more than `B + 2` attempts: one for each colluder that was connected and gets more chunks than blame replays. A worker that joins during a twice spoiled job may get none of it. The default of `--max-attempts` rose from 40 to 128, and [later went](rests-grow-with-the-liars.md). Each conviction still costs the leader its replay, of at most eight chunks, and each blame may test every chunk without an MSM. Over many keys that can add up to more than a proof. No record changed, so a new leader begins a new roll.

**Tests.** `no_number_of_keys_makes_the_coordinator_compute_a_whole_proof` in `accountable`'s `blame.rs`, and the coordinator's `rolls.rs`. The checker no longer requires `B + 2`. It still requires a convict for each failed attempt, and an end.
