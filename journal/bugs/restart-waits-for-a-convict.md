# A restart waited three seconds for a banned worker

**How it showed.** The demo paused for 3 s after its coordinator was killed. A restart answered in 0.16 s with every worker back, and in 3.11 s with one missing.

**Cause.** After a cold start, a lone coordinator shows nothing until each proven worker has reported the latest mark that it saw, or 3 s have passed.
A convict keeps its `proven/` record, and its process exits when it is told of the ban. So after one conviction, every restart waited the whole 3 s.

**Fix.** The hearing leaves convicts out. Deleting `proven/` at the ban would not have helped stores that already have such records.
A convict that does return is still heard, and can still stop a leader whose stores were put back.

**Test.** `a_restart_waits_for_a_proven_worker_unless_it_is_banned` in the coordinator, in virtual time. Without the fix it waits 2.999 s.
