# A backstop under the scheduler

## The problem

Two schedulers were argued safe, and each fell to the next review. The second had 54 constants. Five attacks broke it, and each turned one of its defences against it:
a cap on shares hung a job, and the rule that kept strangers out after a lie kept every honest newcomer out for ever. On separate machines it was also slower than the
scheduler before it. In a clean job of 7.2 s, far workers cost 1.0 s at the light barriers, and the tails of the heavy barriers 1.1 s.

## The options

| option | what came of it |
|---|---|
| A defence for each attack | Not tried. That is how the 54 constants came about. |
| The backstop alone, with chunks dealt out in turn | In the model, 5.9 s for a clean full-size job, against 3.6 s with placement. |
| **A backstop, and above it a placement that need not be safe** | Chosen. [The rules](../docs/scheduling.md). |

The backstop is 100 lines, and reads three numbers that the operator sets. With it in place these rules went: the cap on a worker's share of a barrier, both ceilings on a step's cost,
the doubling of credited speed, the booking of a worker that answers too soon, the terms for replicas, the pools of last resort, doubled hedges, doubled penalties, and the shutting out of strangers.

The scheduler now *reads* what each run wants, and keeps no copy of any reply. Thirteen events between it and proving went. One thing was lost by that: two runs that began between
two plans had no order, and the queue took them by their random ids. A test of the queue caught it, and runs are now listed in the order in which they began.

## Placement: what was tried

Figures are from the simulator's model of 2^25 gates on 128 workers, unless they say otherwise.

**Homes for the whole job.** Choosing a limit on the round trip gave 3.45 s, but four jobs in five took 4.1 s. Two far workers had crept in, and two are as bad as twenty: each light barrier took 200 ms in place of 100.
They came in by the slack that lets a chunk stay with its keys. Slack now goes only to workers within the limit, and every job takes 3.5 to 3.7 s.

**A worker that was late once got no more of that run.** This looked right in the model and in every test, and was the worst mistake of the change. On real machines a backlog made most workers late once.
They were then barred from their own warm chunks, so every barrier moved 150 chunks to cold workers, which made those late too. The last of five jobs took 22.9 s, alone on the fleet.
The model had missed it because its workers keep time too well. The rule is gone, and a worker now has one hedge at a time. The same backlog then ended at 8.3 s. The rule was never committed.

**A median for each barrier, over whoever answered it.** When the slow workers lose their chunks, later barriers have only fast voters, and everybody looks usual. Now the first barrier defines the usual worker, and other times are scaled to it.

**The way in for a newcomer.** Giving a stranger a chunk for a whole job would have let each of 26 far workers slow one job by a second. A copy that is only compared would have needed late replies in the journal.
A trial of the first step alone costs one rebuilding, and is paid like any other answer.

**Who does the rerun.** With no rule, colluders who come back under new keys lie in every attempt, and each job takes `B + 2` of them. With "proven workers only", they need only behave once. Seniority makes a lie cost time that
cannot be bought: in the model the median spoiled job takes 1.9 T. Patient colluders do become senior, and then spend it all at once: three jobs in ten took 15 to 27 s.

## What a review found

It ran against real processes, and its author had not seen the earlier attacks.

- **Two strangers kept every newcomer out.** A stranger went to the back of the line when it failed. One that sat on a request was never asked again, so never failed again, and drifted to the front. Now a stranger is at the back for as long as it owes anything.
- **The backstop gave idle attackers a lever on the leader.** In a backlog they were the only idle workers, so they were drawn for every queued request. By handing those back as unreadable, or by signing junk, they had the leader compute them:
  its CPU went from 1.3 s to 7 to 10 s. The leader now computes for workers only if most proven ones could not read the inputs. Junk no longer takes a request from a worker that is on time, and is replayed one at a time.

## What it came to

On 32 two-core machines in three sites, with 8.2 million gates of `payments`. The old figures also have the old upload, which was about 3 s of a clean job.

| | 7abaf52 | now |
|---|---|---|
| a clean job | 7.0 to 7.2 s | 2.7 to 3.4 s |
| five at once: the first proof, and the last | 12.9, 22 to 25 s | 4.2, 8.3 s |

[The results](results.md) have each attack. With placement in the attackers' hands, the model's full-size job takes 31 to 36 s.

## What is left

- A worker finishes the step that it has begun, so a later job's MSM delays each barrier of an earlier one. That is why the first proof of a backlog takes 1.4 to 1.7 T. A second lane in the worker, for light steps, would mend most of it.
- The scheduler did not get shorter: 2,470 lines against 2,390. Placement for the whole job took what the defences gave back.

## The rules in full

These follow [the first four](../docs/scheduling.md#the-backstop).

5. A worker holds one copy of a run at a time, or several queued ones if it is proven or has answered for that run. Handing it back frees its place. A chunk stays with whoever answered.
6. While any worker is proven, the inputs of strangers' copies are rationed to what four of the slowest links carry.
7. A *laggard* has overrun a download within 30 s. Strangers count only while nobody is proven. While the [budget for keys](../docs/scheduling.md#keys-under-load) is spent, with the copies of the last 30 s counted in, a laggard gets only copies whose keys it has. With `2^k − 1` laggards, that holds for everybody.
8. When the leader stands still, all but 0.2 s of that makes no request older.

A job is *held* while connected workers have owed it an answer for two unstretched allowances, and no answer has come in that time: for this job if it has the earliest turn, and otherwise for any. Each leader counts that time anew.
Once it has been held for 10 s in all, or for 60 s with no answer yet, **the leader computes such requests itself.** It computes one at a time, for all jobs together, and nobody is paid for it. Each request still goes to the workers first. With no worker connected, jobs wait.

At its second failure a run closes its *allowlist*, and asks only the workers who are connected then. Those who came later are added only if nobody on the allowlist is left, or a barrier takes 2 s. That time doubles with each addition, up to 32 s. So once the honest workers on the allowlist keep within it, **a job takes at most `k + 1` attempts,** where `k` counts the lying keys that it has met or listed by then. A new leader closes a new allowlist at the run's next failure.

With only liars the job waits. After its 32nd attempt, a run rests once for each addition to its allowlist: 1 s at first, doubling every four attempts up to 32 s. After 128 attempts the job goes on in a fresh run, unless `--max-attempts` is set.
