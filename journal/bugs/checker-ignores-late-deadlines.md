# The checker passed jobs that outlived their deadlines

**How it showed.** By reading. A campaign whose leader failed jobs two seconds late then passed the old checker.

**Found by.** An independent review of 5b42e6e.

**Cause.** It checked only that no job failed early.

**Fix.** A bound in seconds would fail on a busy machine, and whenever a leader is frozen. So the rule counts answers. Once the deadline is 250 ms past, a leader may still show the job live,
since it may have stood still. It may not do so in answer to a call that was made after that answer.

The simulator's tenants set no deadlines, so only the campaign uses this rule. The check of the promises bounds the time across changes of leader (P17).

**Tests.** `a_leader_that_answers_twice_in_turn_after_a_deadline_has_failed_the_job` in the lab's `checker/jobs/tests.rs`. `scripts/plant-bugs` has `late-deadline`.
