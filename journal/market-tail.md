# The tail of a busy market

**Problem.** `market` (2^20 gates, 24 workers, 300 jobs at 60% of capacity) had a p99 of 11.0 s against a target of
6 T + 2 s. Every fault alone met its target. Here they come together: about once a second a worker starts to straggle
and a tenth of the fleet is replaced, so a worker lives for seven seconds.

[performance.md](runs/earlier-figures.md#the-market) has the final figures. Those below are single runs of 60 to 150 jobs on a shared
machine, whose speed drifted by a fifth between runs (8.2 to 11.3 µs a gate). So we went by counts from the timelines
and from the leader's view of each worker, and trust only the large differences in seconds.

## The wrong guess

We had written that faults add 46% to worker CPU, so that the fleet ran at 88% of its real capacity and queued.
A profile of the whole machine showed it **nearly half idle** while jobs took 9 s. Much of that 46% is probably not repeated work
either: it compares overlapping jobs with lone ones, and a core is slower when its neighbours are busy. In runs whose lone
jobs were themselves slower it read 20%.

## A third of the fleet was shunned

With four jobs waiting, 7.5 of 24 workers carried a *stall*, which placement charges at each of eight barriers, and most of
those had nothing to do. One or two were stragglers. The rest had been slow, or had been downloading, and the leader could not
tell: it saw only when replies came. A shunned worker gave no more samples, and a good one did not outvote the two old ones.

- **A reply now says how long it took to compute.** Speed is known from the first MSM, and only the unexplained rest is stall.
  We thought that a false figure could gain nothing, since what it leaves out shows as stall. [A review](reviews/README.md#the-changes-for-operation-and-speed)
  won 618 of 640 requests with one. It is now believed only within a factor of two of our own clock, which still wins 275 where 160 is fair.
- **A stall is forgiven after as long as it lasted**, and twice that after each relapse.
- **Setting up is charged for each running job**, and what is not late moves only to an idle worker. Before, chunks
  chased each other round a full fleet, up to five times in a barrier.

| | before | after |
|---|---:|---:|
| workers with a stall, while four jobs wait | 7.5 | 0.1 to 0.6 |
| slow workers known to be slow, of 8 | 4.4 | 7.4 |
| requests a job that went to a worker new to the chunk (64 chunks, four jobs at once) | 96 | 48 |
| capacity without faults, jobs a second (also four jobs at once, where it was two) | 1.40 | 1.71 |

Capacity rose, and so the benchmark's load rose with it. The tail did not move.

## A reply could hide behind others

A straggler that also served other jobs was never silent, so its held replies were found only by a loose deadline: one barrier
waited 2.1 s. Time for which a request is first in line, and which no other reply accounts for, now counts against it.

A liar who answered garbage at once was always the first to be free, and took 27 of a job's 64 chunks. A worker now counts as
busy for most of the time that its answers should have taken. That rule hung a job in the simulator: beside an instant answer an honest worker
looked endlessly slow, and was booked for 11 hours. Nobody is now booked for more than a median worker's time.

## Who waits out a burst

Fair queueing put each small tenant's job in front, so the tenant who sends half took the whole of every burst.

| 60 jobs at 1.3 a second | p50 | slowest | of the other seven tenants |
|---|---:|---:|---:|
| strictly fair (`PATIENCE` = 0) | 3.0 s | 10.6 s | 2.9 to 4.7 s |
| **in order of arrival, for up to eight jobs' worth** | 3.5 s | 7.6 s | 3.7 to 6.9 s |

This is a real trade-off: small tenants lose about a second, and the slowest job gains three. We sell the slowest job.
Against a real backlog the queue is as fair as it was, eight jobs later. The strict queue was last in 994a477.

Two mistakes on the way. Jobs let in early counted against the room for those whose turn it was, which undid the order.
And the front of the queue jumped to the back while every job was still uploading, which a test of a backlog of 60 caught.

## Stragglers cost capacity, and not only time

In a burst each job's straggler was lost to all jobs for two seconds, so two or three workers were always out. While jobs compete,
a worker that is overdue with one is now still used by the others, until it lets a second down. That pays here because this
scenario's straggler delays one job. One that delays all costs a second hedge.

60 jobs, offered evenly at 1.6 or 1.7 a second, which is just over capacity. "Cores" is jobs a second times CPU a job, which the
machine's drift disturbs least. The fleet has 18.7.

| jobs at once | overdue workers | a tenant's first job | jobs a second | cores | slowest |
|---:|---|---|---:|---:|---:|
| 4 | left out | let in at once | 1.40 | 15.6 | 9.9 s |
| 4 | used | let in at once | 1.59; 1.55 | 17.1; 18.0 | 6.9; 11.3 s |
| 4 | used | waits its turn | 1.41 | 15.9 | 8.5 s |
| 6 | used | let in at once | 1.62 | 17.6 | 6.8 s |
| **8** | **used** | **let in at once** | 1.60 | 18.2 | 8.0 s |
| 8 | left out | let in at once | 1.65 | 16.7 | 6.0 s |

The last row has the best time, in the run where the machine was fastest (9.7 µs a gate, against 10.9 for the row above). In both pairs
using overdue workers kept a tenth more of the fleet busy, and we chose by that. It is the least certain choice here.

The rows were one build with temporary switches, which was not committed. Four jobs with overdue workers left out is 1726c91, and with them used, fe99a68.

We expected fewer jobs at once to win, since each holds state that churn destroys. It does not: an idle worker costs more than a rebuilt
chunk. With eight, the largest tenant's slowest job is also within a second of the others'. Large jobs on a small fleet still go two at a time, for memory.

## What is left

A fleet at 60% of its clean capacity is at about 70% of what it manages under these faults, and a Poisson burst then queues
whatever the order. The p99 of 300 jobs is the third slowest, so one burst decides it, and it differs by seconds between seeds.
