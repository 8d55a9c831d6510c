# Making faults strike, and knowing that they did

docs/benchmark.md says what the benchmark measures. This is why it works as it does.

## Who plays the part

A benchmark of faults is worthless if the fault misses. The scheduler gives a small job to few workers
and avoids those that stalled before, so a straggler picked in advance may never be asked anything.

| option | |
|---|---|
| The benchmark picks a worker and tells it | Needs a channel to every machine, and may pick an idle worker. Steps last milliseconds, too short to find a busy worker by polling. Not built. |
| Each rogue draws lots from its seat, the seed and the batch | Needs no channel, but misses when the seat gets no work. **Kept for separate machines.** |
| A chunk is drawn, and the first worker that is given it takes the part by creating a file | Always strikes, and strikes a worker that the scheduler itself trusts. Needs a shared folder. **Kept for one machine.** |

Both leave a file for each part played, and the report counts those and not the plan. The first version
cast the liar at the wires step whatever its lie. One job in the crash test then had no lie at all,
which a chunk that changes hands before the step of the lie explains. The part is now taken at that step.

## Who is a spoiler

Taking spoilers from the verdicts would make "every spoiler is convicted" a check that cannot fail.
Taking every liar is too strict, since a lie that loses its race to a hedge harms nobody and may never
be looked at. So a lie in a job with a failed attempt counts unless the timeline shows that its request
was overtaken or lost. Where the timeline is gone, every lie counts: the check errs towards an alarm.

## Children that die with their parent

`PR_SET_PDEATHSIG` needs unsafe code, and fires when the spawning *thread* ends. Instead all children
share a process group with one shell that reads a pipe and kills the group when it closes. That also
takes frozen processes and grandchildren. A dead child is left a zombie until its CPU time has been read,
so killed workers are charged in full.

## A crash at every write

`crates/service/cli/tests/crash_points.rs` runs the real coordinator on stores that send it SIGKILL at the nth
moment, counting one before and one after each write, for every n that a job has. Hedging is off,
because it repeats work on purpose. The workers' own logs are the record.

It found one bug, at moment 20: the opening of a chunk was computed twice. The first guess was that the
new leader had asked the wrong one of two holders. That can happen, and workers now list their requests
when they join, but the test failed again at the same moment. The real cause was that workers were told to
forget a run as soon as its proof verified, before the proof was durable. That order now waits for the
commit. The random kills of `bench --scenario crash` had not shown it: the window is one commit wide.

With honest workers the check for a second challenge is nearly one that cannot fail: the same answers give
the same challenges, however early they are sent. So after each crash the test freezes the workers, asks the
restarted coordinator how many barriers are on record, and requires that no worker has seen a step beyond
them. With `advance` moved ahead of its commit on purpose, it fails at the first barrier.

## Two tests that failed on their own arithmetic

The crash test wanted more than `2 * (barriers + chunks)` moments, counting a blob for each slice. Once small slices
shared blobs, a job had one to four as their timing fell, and with one the test failed. It now runs twice: with slices
too large to share, and with the small ones as before. Each must reach every write that its job is sure to make, which is
six moments more than the old formula for the same number of blobs.

`failover` once struck nothing: T came from two clean jobs that took 0.57 s on a busy machine, and the jobs that
followed ended in 0.33 s, before their moments. The test noticed, and is unchanged. The benchmark now aims the next blow at the
first half of the job that escaped. Striking at the last barrier at the latest was not built: no kill would ever fall inside the opening.
