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

## Each scenario, exactly

| scenario | what happens |
|---|---|
| `straggler` | In each job, the first worker that is given a chunk drawn by lot waits 2 s before every reply of that job. |
| `rotating` | For each step of each job, the first worker to receive it that has not yet been frozen in that job gets SIGSTOP for 2 s. |
| `churn` | In each job a tenth of the workers (at least one) get SIGKILL, and new identities with empty disks start. |
| `cheater` | In one job in five, the first included, the first worker that is given a drawn chunk lies. The kinds of lie take turns; `--seed` shifts the turn. |
| `spoilers` | A fifth of the workers collude, lying one at a time. |
| `sleepers` | As `spoilers`, but each identity is honest until it has worked in two runs. |
| `rejoin` | A third of the workers never answer. From its first request on, each opens a new session every 50 ms, before the last has ended, and claims the chunk in it. |
| `staircase` | A third of the workers answer truly, in groups of eight. Each group is 2.8 times as late as the one before, up to a limit that grows 2.5 times with each job and falls when a request is cancelled. With fewer than three groups, each further reply of a worker is a stair too. |
| `understated` | A third of the workers hold each reply back for as long as it took. The name is from when workers reported their time. |
| `grab` | In each job one worker, once a request has told it the run, opens a new session that claims every chunk, and answers garbage at once. Its successor waits for the next job. |
| `claims` | A third of the workers give way to four identities each. These take no work, and report 16,384 keys gained and lost every 0.67 s. |
| `anchor` | A colluding tenant keeps eight tiny jobs in flight, also while T is measured. One worker holds its latest light reply until the next light request comes, and behind it sits on the other tenant's heavy requests. |
| `ring` | Two workers in nine hold replies and pongs for 1.4 s. A throwaway key answers one malformed byte, and is renewed once convicted. Before each job a sixth of the honest workers are replaced. |
| `crowd` | Ten fresh identities for each worker sit on their first request for 0.3 s, and come back under new keys. |
| `hog` | A third of the workers give way to identities that each keep 28 downloads open, and read a piece of each every half second. |
| `mute` | As `crash`, with the same moments, and one worker answers nothing more of a run once the leader has changed. |
| `burst` | A tenant sends all its batches at once, the first 0.15 s after the others. |
| `crash` | In each job the coordinator gets SIGKILL and is restarted at once. |
| `failover` | Three coordinators on etcd and S3. The leader is killed in even jobs and frozen in odd ones, and comes back when the job has ended. |
| `market` | Straggler, churn and cheater at once. By default 8 tenants of which one sends half, and on loopback every third worker at a third of the speed. |

Kills fall at a moment drawn between 0 and 0.9 T. If a job ends before the coordinator's, the next is struck
in its first half; `faults` counts those that fell. A convict is replaced at once by a new identity
with the same role, so a fifth of the fleet are colluders all the time. `--attackers N` sets how many attack, from `spoilers` to `mute`, and `--members N` how many identities each has that computes nothing. `--flood N` adds N fresh
identities that answer garbage, to any scenario.
`--link-delay-ms` adds to every round trip between a worker and a coordinator.

## Faults on separate machines

Every worker is a rogue that knows its seat, the size of the fleet and a seed. From those and each request's tenant and batch, it works out whether to straggle, lie or exit. Tenants named `clean-N` are spared, so one fleet serves both clean and faulty runs.

- A seat that gets no work in a job does not play its part. If a job occupies only a quarter of 1,000 workers, give the fleet's size as 250.
- Colluders meet at `shardproof-lab pact`, which they name with `--pact-host`.
- A worker's peak memory may be from a run of the last ten minutes. For a coordinator's, run `bench-sample` beside it.
