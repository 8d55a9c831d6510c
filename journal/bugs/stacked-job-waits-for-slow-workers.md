# A stacked job waits long for slow workers

**Fixed** by [a last resort](#the-fix-a-last-resort). What comes before that is as we saw it earlier.

**Found by.** The simulator: 11 of 12,800 fresh seeds with `--stacked`.

**How it showed.** Nine ended 55 to 1,243 s late, and kept every other promise: 842011876, 842027798, 842040673, 1000842005613, 1000842031428, 1000842034592, 1000842037605, 1000842044359 and 1000842050602. Two had not ended after 1,800 s: 1000842018718 and 1000842021812.
A twelfth had [another cause](simulated-workers-miss-held-slices.md).

**Cause.** In all eleven, the only worker that neither lies nor sits on its requests is a `staircase`. It computes an answer at once, and then chooses when to send it. With `SHARDPROOF_LOG=debug` the simulator now logs each such hold.

Each of its answers to a barrier is 2.8 times as late as the last, up to a limit, and a stacked job has 15 chunks. The limit is meant to grow 2.5 times with each job. It grows whenever the worker turns from one run to another, so a few jobs at once can raise it to minutes.
In seed 1000842021812, it chose at 4.7 s to send a barrier's last answer at 2,957 s.

We had guessed that the times which the scheduler gives it grow with its delays. They do not: an allowance is stretched at most eightfold.

**Why we thought that no fix was possible.** Every proof needs a true answer for each chunk, and only this worker or the leader can give one.

| option | why not |
|---|---|
| Cancel its requests | [That is done](late-seeds.md#a-lone-worker-is-prodded). It shortens later holds, and none that has begun. |
| Ask again, or end its session | It holds the repeated answer too. [Asking again was tried](late-seeds.md#still-open) on another such worker, and dropped. |
| Give it a few requests at a time | A worker that waits for a fixed time would then cost that time more often. |
| The leader computes the answers | Workers who stall could then make it compute a whole proof, which the requirements forbid. They allow a delay. |

The [bound on waiting](../../docs/scheduling.md#the-bound-on-waiting) needs one honest worker within the operator's limits, and these seeds have none.

**Tried on the rogue.** With a limit that grows once for each run, ten of the eleven end in time, and 1000842031428 is 68 s late. We did not keep that: it would make the simulator milder, and the service no better.

## Prodding beside sitters

Once challenges no longer waited for marks, the draws moved, and seed 4 of the hundred in CI ended 37 s late. Its trace showed holds of up to a minute, and that its truthful worker was not home to every chunk, since sitters had some. Only such a home was prodded.
Now any worker that has answered for a run, and has been asked for most of its chunks, is prodded too.

An independent check compared the labs with and without that. The one with it also had a few other fixes. The table has the second of each seed's last request, and late ones are bold.

| seed | without | with |
|---|---:|---:|
| 4 | **344** | 227 |
| 842040673 | 36 | 279 |
| 1000842031428 | 199 | **no end by 1,800** |
| 1000842034592 | 235 | 93 |
| 1000842050602 | 70 | **854** |
| the other seven above, summed | 404 | 368 |

So one seed says little, and seed 4 may pass by luck. Of 239 fresh seeds whose only truthful workers delay, 110 ended sooner and 62 later. Among those with sitters it was 54 against 23, and the mean of the changed ones fell from 42.5 to 37.0 s.
That is a small gain and no cure. In 1000842031428 the rogue chose at 8.8 s to hold an answer until 1,618 s, and a cancellation shortens no hold that has begun.

## The fix: a last resort

The table above is right that only the worker or the leader can answer. It was wrong that the requirements forbid the second. They forbid proving again *for blame*, and the leader already replays whole runs before it pays for them.
What workers must not get is unbounded work of the leader's. So it computes one request at a time, and only for a job that has been [held for 10 s](../../docs/scheduling.md#the-last-resort).

| the second at which a seed ended | 914001257 | 1000842050602 | 1000842031428 | 4 |
|---|---:|---:|---:|---:|
| prodding | **443** | **856** | **no end** | 230 |
| and the last resort | 92 | 90 | 115 | 68 |

Those seeds were chosen for being late. Of the 2,500 stacked seeds from 7310000, 129 have no truthful worker but a `staircase` or a `just-late`. All kept every promise.

| those 129, seconds | median | mean | 90% | the three slowest |
|---|---:|---:|---:|---|
| prodding | 23 | 36.6 | 81 | 162, 214, 230 |
| prodding and the last resort | 23 | 32.7 | 70 | 102, 102, 167 |
| **the last resort alone** | 31 | 38.9 | 82 | 103, 108, 170 |

Prodding still gains 6 s in the mean, since these two rogues retreat when they are cancelled. It gains nothing against a worker that does not, nor in the tail. So all of it is deleted.

| also weighed | why not |
|---|---|
| Step in for any request of a certain age | In a backlog most are old, and the leader would work when it can least afford to. Silence of the whole fleet does not occur under load. |
| A limit on each hold, and not on their sum | A worker that holds for 5 s at each of twelve barriers would never reach it. |
| Stretched allowances | We had those first. A lone holder stretches them eightfold itself, and a test then found three holds of 5 s counted as none. |

**The simulator stays as strict.** The leader's help would hide a request that the scheduler had lost. So the seeds have it only if every truthful worker is one of those two rogues, and the timed model never has it.

**What is left.** A lone worker that answers once in every two allowances is never holding, and costs what the slowest acceptable worker may. The leader takes a core's time for a whole job, which we have not timed at full size.

**Tests.** `a_stacked_job_ends_in_time_though_only_slow_workers_are_left` and `a_job_ends_in_time_though_its_only_truthful_worker_holds_its_answers_back` keep their seeds and limits, and pass. The scheduler's are in `last_resort.rs`.
