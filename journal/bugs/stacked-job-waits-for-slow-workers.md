# A stacked job waits long for slow workers

**Still open.**

**Found by.** The simulator: 11 of 12,800 fresh seeds with `--stacked`.

**How it showed.** Nine ended 55 to 1,243 s late, and kept every other promise: 842011876, 842027798, 842040673, 1000842005613, 1000842031428, 1000842034592, 1000842037605, 1000842044359 and 1000842050602. Two had not ended after 1,800 s: 1000842018718 and 1000842021812.
A twelfth had [another cause](simulated-workers-miss-held-slices.md).

**Cause.** In all eleven, the only worker that neither lies nor sits on its requests is a `staircase`. It computes an answer at once, and then chooses when to send it. With `SHARDPROOF_LOG=debug` the simulator now logs each such hold.

Each of its answers to a barrier is 2.8 times as late as the last, up to a limit, and a stacked job has 15 chunks. The limit is meant to grow 2.5 times with each job. It grows whenever the worker turns from one run to another, so a few jobs at once can raise it to minutes.
In seed 1000842021812, it chose at 4.7 s to send a barrier's last answer at 2,957 s.

We had guessed that the times which the scheduler gives it grow with its delays. They do not: an allowance is stretched at most eightfold.

**Why no fix is possible.** Every proof needs a true answer for each chunk, and only this worker or the leader can give one.

| option | why not |
|---|---|
| Cancel its requests | [That is done](late-seeds.md#a-lone-worker-is-prodded). It shortens later holds, and none that has begun. |
| Ask again, or end its session | It holds the repeated answer too. [Asking again was tried](late-seeds.md#still-open) on another such worker, and dropped. |
| Give it a few requests at a time | A worker that waits for a fixed time would then cost that time more often. |
| The leader computes the answers | Workers who stall could then make it compute a whole proof, which the requirements forbid. They allow a delay. |

The [bound on waiting](../../docs/scheduling.md#the-bound-on-waiting) needs one honest worker within the operator's limits, and these seeds have none.

**Tried on the rogue.** With a limit that grows once for each run, ten of the eleven end in time, and 1000842031428 is 68 s late. We did not keep that: it would make the simulator milder, and the service no better.

**Test.** `a_stacked_job_ends_in_time_though_only_slow_workers_are_left` is expected to fail. It tries the nine late seeds in turn. Once early steps were recorded, only four of them were still late, and not the one that it used to have.
