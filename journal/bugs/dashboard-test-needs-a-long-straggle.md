# The dashboard's test can fail on an overloaded machine

**How it showed.** `the_dashboard_shows_a_straggler_a_hedge_and_a_lie_and_follows_the_leader` failed in 3 of 9 runs, each time waiting for a straggler among the findings.
Three ran at once on two cores, their coordinators were stopped at random for up to 0.6 s, and the machine's load reached 270. It has not been seen to fail otherwise.

**Found by.** The search for the cause of [two other tests' failures](tests-assume-a-prompt-rogue.md).

**Cause.** Not confirmed. The dashboard names a straggler only if it was relieved after more than two usual answers, and 4% of the job. The test's straggler waits 2 s, and may answer itself or be relieved sooner than that.

**Not fixed.** The test now runs alone, since it has failed only on a starved machine. The scene would have to keep the straggler silent, and its stand-in away, until that much time has passed.

**Test.** None shows it on demand.
