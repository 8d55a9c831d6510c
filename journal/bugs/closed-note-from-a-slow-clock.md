# A restored leader's slow clock cost the last answers their claim

**Found by.** An independent reading of the documents.

**How it showed.** In a unit test, a worker took a `closed` note that was stamped before its last accepted answer, and never asked again. Such a note does not cover that answer.

**Cause.** A note covers only earlier answers, since a second restore can revive a run.

**Fix.** The worker asks again every two seconds, until the note is later than its answers.

**Options.** Histories have no order that a market can check.

**Cost.** None.

**Tests.** `a_run_is_asked_about_until_the_leaders_clock_has_passed_its_answers`.
