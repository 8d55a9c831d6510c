# Early blame dropped the answers to one barrier

**Found by.** It was a known issue. An independent test of the fleet showed it on real processes.

**How it showed.** One of four workers lied in a round. The other three gave 36 answers and got 33 lines. A second liar who lied only at the dropped barrier was never named.

**Cause.** [Early blame](../early-blame.md) holds back the barrier at which a lie shows. If the lie was in the barrier before, the held one had a false challenge, and its record was thrown away.

**Fix.** The held barrier is always recorded before the rewind. Its answers are `redone`, and the audit replays one of each worker's before it is paid.

Paying them unsampled would be cheaper, but only the next barrier checks a grid's values off the cube, and none follows.

**Cost.** One more record, and after such a lie one replay of a light step for each worker of the run. The receipt waits for those, and the job does not.

**Tests.** `the_answers_to_a_false_challenge_are_paid_or_judged_though_blame_is_early`. `one_that_fails_the_next_costs_it_that_barrier` demanded that no honest line be `redone`, and now demands a line for each answer.
