# A restored leader's slow clock cost the last answers their claim

**Found by.** An independent reading of the documents.

**How it showed.** In a unit test, a worker took a `closed` note that was stamped before its last accepted answer, and never asked again. Such a note does not cover that answer.

**Cause.** A note covers only earlier answers, since a second restore can revive a run.

**Fix.** The worker asks again every two seconds, until the note is later than its answers.

**Options.** Histories have no order that a market can check.

**Two gaps,** found by a later reading. The worker kept the time of its last note, though an earlier leader's clock may have been faster. And after a restart it looked for those times only in the last MiB of its record.
It now keeps the greatest time. When a run from before its start is closed, it reads the last 64 MiB, which hold about as many runs as it ever asks about.

**Cost.** That read, once at most in a worker's life. The claim waits until the leader's clock has caught up.

**Tests.** `a_run_is_asked_about_until_the_leaders_clock_has_passed_its_answers`, `so_it_is_by_a_worker_that_restarts_after_much_other_work` and `so_it_is_if_a_leader_with_a_slower_clock_accepted_its_last_answers`.
