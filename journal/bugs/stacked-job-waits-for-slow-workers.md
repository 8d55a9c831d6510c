# A stacked job waits long for slow workers

**Found by.** The simulator: 12 of 12,800 fresh seeds with `--stacked`.

**How it showed.** Nine ended 55 to 1,243 s late, and kept every other promise: 842011876, 842027798, 842040673, 1000842005613, 1000842031428, 1000842034592, 1000842037605, 1000842044359 and 1000842050602. Three had not ended after 1,800 s: 842011940, 1000842018718 and 1000842021812.

**Cause.** Traced only in part, for four of them.

- In 1000842021812 a conviction left one worker. It was asked for all 15 chunks of a barrier at once, and answered them ever later, the last after 375 s.
- In 842011876 and 842027798 single barriers also took minutes. In all three the job's status said that it waited for workers.
- In 1000842018718 two workers were left. One kept joining again under its key, and was asked thousands of times. A job took 465 s.

Our guess is a worker that holds each answer back until it is nearly due, while the times that it is given grow with its own delays. We did not confirm it.

**Fix.** None was tried.

**Test.** `a_stacked_job_ends_in_time_though_only_slow_workers_are_left` is expected to fail.
