# The dashboard's test could fail on an overloaded machine

**How it showed.** `the_dashboard_shows_a_straggler_a_hedge_and_a_lie_and_follows_the_leader` failed in 3 of 9 runs, each time waiting for a straggler among the findings.
Three ran at once on two cores, their coordinators were stopped at random for up to 0.6 s, and the machine's load reached 270. It has not been seen to fail otherwise.

**Found by.** The search for the cause of [two other tests' failures](tests-assume-a-prompt-rogue.md).

**Cause.** Not confirmed. The dashboard names a straggler only if it was relieved after more than two usual answers, and 4% of the job. The test's straggler waits 2 s, and may answer itself or be relieved sooner than that.

**Fix.** The test assumed a speed, so its scenes are now forced. The browser checks all that it did before.

- The straggler is the only worker when its batch arrives, and never answers. The others start after a silence of 4 s.
- That silence must be three times as long as the rest of the job, by the test's own clock. If it was not, the scene is played on another batch with a longer one. The browser looks only once, at the last.
- The liar too is alone until its verdict. Before, a hedge could have ended the job ahead of its lie.

Three at once on two busy cores, with their coordinators stopped at random as before, all 9 runs passed, in 137 to 182 s. So the test no longer runs alone.
