# Simulating the real coordinator

**The problem.** The simulator ran the real core under a driver, a collector and an intake of its own. A planted bug, answering a call
before its write, escaped it, and its chunks of 2^3 rows never reached a grid of several rounds. It also knew the core's insides, so
it could not judge a rewrite of them.

**The options.** These were weighed by argument, and only the last was built.

| option | why not |
|---|---|
| Every coordinator's tasks on one paused runtime | One coordinator's timers cannot be stopped, so a freeze would only be a cut. |
| A runtime each, stepped a millisecond at a time | Most steps are empty, and a seed lasts many seconds. |
| Seeding tokio's `select!`, or a library that does | It needs `tokio_unstable` in every build. |
| **A paused runtime each, run up to the world's next event or its own first output** | Chosen. |

A crash drops the runtime, and a freeze leaves it alone. The world is still a plain queue of events, with the workers in it, so a larger fleet
needs no tasks beyond its sessions. The service gained one seam, `Host` (the wall clock, the seed, and where blocking work runs), and its
`select!`s are biased. Nothing but the test that replays 40 seeds stops someone from adding a source of chance.

**What it costs.** 400 seeds, twice each and in turn, on a machine with a load of about 100. So these are CPU times.

| | events a seed | seeds a second of one core |
|---|---:|---:|
| b28f2c6 | 2,381 | 10.2, 10.2 |
| with the real coordinator, larger chunks, sealed records and damage | 3,428 | 4.6, 4.9 |

So 100,000 seeds should take about 11 minutes on 32 cores. That was not run. Three seeds in twenty have the larger chunks, and the shares of the
extra cost were not measured. Before the coordinator was taken apart, 10,000 seeds without damage and 9,600 with it kept every promise; on a365460, 5,500 did.
The simulator went through that rewrite with under thirty lines changed.

**A wrong guess.** Keeping every check would not keep every catch. The ban of a silent worker had been caught by luck, as a rewind with
no verdict, and the new simulator missed it in 200 seeds. Now whoever is listed as faulty, or turned away, must have lied and must have a verdict (92887ef).

**One checker.** The simulator had its own checks of calls and feeds, made at once, beside the campaign's, which read a record afterwards. Each had checks that the other lacked.

| option | |
|---|---|
| Share helper functions | The two would still drift apart. |
| Check the campaign as it runs | Its calls overlap on many connections, and a record can be checked again by a later checker. |
| **The simulator keeps the campaign's record** | Chosen. A violation is now found at the end of its seed, and names lines of the record. |

The campaign's checks held on the simulator's seeds at the first try, and afterwards on 6,000 more, in which 52 jobs reached the bound on attempts. We had expected the merge to save a few hundred lines, and the lab grew by 137, with the model's change of leader among them:
writing the record takes as much as the old checks did. What no call can show is still checked inside the simulator. The last reads found one thing. After the key of a circuit is damaged,
its published proofs are refused until a tenant registers it again. That is as documented, and the simulator's tenants now do so.

**A source of chance did get in.** Tokio's `watch` spreads its waiters over eight queues at random. Once many calls awaited one mark, a third of the seeds gave other runs each time. A `Notify` wakes in order.

**What damage found,** in its first 1,200 seeds:

| finding | what became of it |
|---|---|
| One lost journal entry made the collector spare every dead witness for the rest of the term. | Fixed in d9ab763. |
| If the first mark was lost before the second was written, two empty stores refused each other for ever. | Fixed in a365460. |
| Two seeds had an upload refused after one of its slices was damaged and the leader changed. | Not traced. It fits what 1f9e395 fixed meanwhile, and has not come again. |
| Tenants waited for two marks in the bucket, and one had been deleted. | The simulator's own fault. They now wait for a leader. |
| A deposed leader that is still founding may log that the stores are refused. | Left: it is only a line in a log. |

## The faults and checks

| what | how it goes wrong |
|---|---|
| a coordinator | It crashes, freezes, is cut off, or runs on after it is deposed. Its clock is off by up to a day. |
| a call to a store | It is delayed, lost, applied with no answer, or applied after it timed out. |
| stored data | One copy is damaged. From seed 10^12 on, the metadata store is lost or rolled back instead, and `restore` is run. |
| a worker | It lies, colludes, stalls, crashes or is cut off. In a tenth of the seeds, colluders choose the placement. |
| a tenant | It repeats calls, sends a bad witness, cancels, retries or skips. |

The faults stop within twelve seconds. Five minutes later every batch must be published or skipped, every run must have its receipt, and nothing may be left to delete. A seed that takes longer fails, but runs on for up to 25 minutes. The campaign's checker then reads the record. The simulator also checks at every step that answers are durable before their challenge, evidence before its verdict, and a verdict before its rewind, and that no request stays overdue beside an idle worker.
