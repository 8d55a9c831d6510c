# Lateness must not cost the leader more

**Problem.** One cell of 1,000 workers collapsed in two runs of three on slow hosts. Planning took most of the core thread, and hedges were several times as many. [A budget for pricing hedges](where-the-time-goes.md#what-small-changes-gain) had not helped.

## Reproducing it

The scheduler's model now has a leader that takes time: 15 µs for each call and each order, and 0.6 µs for each unit of `Scheduler::work`. Calls wait meanwhile, and orders leave when the step ends. Those prices are guesses, so only the ratios mean much.

```
cargo bench -p shardproof-scheduler -- taped-1000 SEED     # or late-workers, late-doubled, late-stalled
```

`taped-1000` is the taped market: one circuit, 15 jobs a second, and stragglers. Its third, `taped-333`, came out like [a real cell of three](where-the-time-goes.md#after-the-bucket-left-the-barrier) with no fitting: a median of 4.8 s for 5.1 to 5.8, 1.43 s in the light barriers for 1.35, and 0.77 s in `open` for 0.80.
In `late-workers` a quarter of all answers are late by up to 0.5 s, as on hosts that withhold CPU. A job's work then tripled, and it downloaded 16 times the keys.

## The causes

1. **Every late request was priced again at each visit.** Pricing was 56% of the model's profile, and 17% of a real core thread. Each offer looked up 17 keys three times for each of 24 workers.
2. **Lateness that all workers share now and then counted as each one's own.** The shared slack followed the median answer, which was on time. So every worker collected penalties. They outgrew the toll on a download, and chunks left their keys.
3. **Visits followed the clock.** Each answer woke its run, and so did each deadline of any of its 39 workers, whether or not it was kept.
4. **A reply's wait for the core thread counted as its worker's.**
5. **Admission took late workers for a late leader,** and let each tenant's lowest batch in regardless. With 64 tenants and their uploads that was over 250 jobs.

## What each change gains

Each row leaves one change out. `taped-1000` is the mean of seeds 0 to 2, and `late-workers` is seed 0.

| | `taped-1000`: units a job | `late-workers`: units a job | MB of keys a job | median, s |
|---|---:|---:|---:|---:|
| Before | 10,400 | 32,400 | 61 | 12.7 |
| **All changes** | **5,900** | **7,700** | **12** | **10.2** |
| With the old visits and pricing, and so without the next too | 10,000 | 39,200 | 24 | 12.8 |
| Without slack for workers who have lately been late | | 20,600 | 51 | 11.3 |
| Without timing a reply by its arrival | | 7,800 | 11 | 10.2 |

- **Visits and pricing.** An answer that nobody else was asked for wakes no run. Each worker has one alarm, which wakes its runs only if it is late. A late request is priced again when its best offer could win, and a listed holder's keys are not looked up.
- **Slack.** Each worker remembers its worst recent lateness, and the slack is three times the median of that over recent answers. With once or twice the median, a job took 15,200 or 9,500 units.
- **Timing by arrival** gained nothing in the model, since the leader's lag was already in the slack. It keeps that wait out of the steps' costs, and gives the signal for admission.

Late workers still cost 1.3 times the work, and the job lasts twice as long.

## Admission

The leader is *full* if calls wait over 10 ms, and its thread or its cores are busy. A window on the jobs under way then closes by a 32nd four times a second, and otherwise opens by a 16th.

These have a core thread three times as slow, which can make about 15.5 jobs a second. `late-doubled` ran for 160 s here, since the jobs in hand distort a shorter run.

| | jobs a second | the thread, ms a job | most jobs at once | MB of keys a job | median, s |
|---|---:|---:|---:|---:|---:|
| 30 offered: before | 13.0 | 77 | 291 | 27 | |
| All changes but the window | 14.6 | 69 | 332 | 22 | |
| **All changes** | **15.7** | **63** | **108** | **2** | |
| The 50 s after a stall of 5 s, with 12 offered: before | 12.0 | 83 | 160 | 20 | 11.6 |
| **All changes** | 12.8 | 67 | 120 | 6 | **5.5** |

We chose the signal by reasoning, and tried no other. A wait alone would close the window on a leader that is frozen half of the time, or whose stores are far, where fewer jobs only lower the rate. The model has no other threads, so **the rule for the process's cores has only a unit test.** The window counts jobs and not their sizes, and memory is bounded only by the older limits on chunks.

### On real processes

**The aim of 0.9 of the peak at twice the load is missed.** The coordinators had two cores, of which neighbours left them about 1.1, at load averages of 75 to 130. There were 500 taped workers and 32 tenants.

```
shardproof-lab taped --scenario market --workers 500 --tenants 32 --coordinator-flags=--expected-workers=1000 \
    --cpus 0-1:14-21:22-31 --jobs 450 --rate 6.4     # or --jobs 220 --in-flight 36
```

| | proofs a second | the leader's peak, MiB |
|---|---:|---:|
| 36 jobs in flight | 3.2 | 893 |
| 6.4 offered, two runs that we stopped after 190 and 85 s | about 2 | 1,901 and 1,582 |

In the first of those the leader changed twice, and `/metrics` mostly took over 2 s. The core thread was a third busy, and the profile was flat. We see two causes, and tested neither.

- The window holds runs back, and not uploads. About four batches a second were still acknowledged, on the same cores.
- The leader never counted as full by its cores, since it got only half of them. Its calls waited 40 to 160 ms.

### Holding uploads back

Both causes were then mended, and [a third](making-way.md#two-more-faults-of-the-rule) was found: the overloaded leader made way for its equals.

- The leader is full by its cores if it takes four fifths of what neighbours and its quota leave it.
- While there is a window, a tenant may have three batches that are arriving or queued. A call for a later one waits before anything is read or recorded. So the leader has at most the window's jobs and three for each tenant, beside those that it took before.

| option | why not |
|---|---|
| Refuse with `queue_full`. | A client gives up after a minute of refusals, so a backlog that is accepted today would fail. Only a batch that is a whole queue ahead is refused. |
| Hold the upload after it has opened, as [its turn](uploads-overlap.md) does. | Each then has a record and a run, and the ledger's calls read all open uploads. |
| One line for all tenants. | The scheduler shares the fleet among the tenants that have a job waiting, so each must have one. |

A batch waits only while its tenant's earlier ones move on at least every 30 s. A call with over 1,024 public inputs does not wait, since it holds memory that those need.

**The first version held nothing back.** It took cores that neighbours of low priority used for free ones, as the rule for making way does. With 250 taped workers and 14 tenants at 4 batches a second, on two cores at a load average of 200, the leader got 0.3 to 0.7 cores and thought that it had room for 0.7 to 1.7. Its calls waited up to 0.6 s, 118 jobs were in hand, and it grew to 1,614 MiB. The old build, beside it, had 93 and 1,384. Only idle cores now count.

| the same load, one run each, side by side, at a load average of 190 | before | after |
|---|---:|---:|
| The most jobs that were acknowledged and unproved | 81 | 58 |
| The leader's most MiB | 1,198 | 953 |
| Proofs a second, in 41 s of backlog | 1.6 | 1.8 |
| The leader's core-seconds for a proof then | 0.35 | 0.33 |

These are readings every 8 s. The old build's backlog and memory rose until the batches ended. The leaders got 0.6 cores, and the neighbours moved that more than the load did, so **the rate at twice the capacity is still not known as a share of the peak.**

## What failed

- **Slack from the 88th percentile of lateness** gained as much. But an eighth of the workers could then have put off every hedge by a second, and escaped their penalties. The median needs half of them.
- **More slack at first made jobs slower,** 14.3 s for 11.3, because admission read it as a late leader. It now reads only the leader's own lag.
- **The new visits on small fleets.** `a_shared_fleet_that_keeps_changing_its_speeds_is_hedged_within_the_budget` allows 3% of requests twice, and had 3.7%. With eight other seeds and periods the old code has 2.8 to 3.7%, and the new 2.6 to 3.7%, so that test passes by its seed. Most are the backstop's copies of queued first steps, and five rules that we tried did not lower them. A fleet of 32 cannot fill a leader with large jobs, so it keeps the close watch.

## The real core thread

One profile of 85404b6c on the taped load, with 1,000 workers and 4 jobs a second, on a crowded machine. The thread had 6% of the coordinators' 732 ms a job.

| | share |
|---|---:|
| Hedging | 17% |
| Other planning | 21% |
| Taking replies and other reports | 19% |
| Building orders, mostly the names of their sources | 10% |
| Encoding and hashing a barrier's replies | 8% |
| Opening a barrier | 4% |

So these changes can save a quarter at most while nobody is late, and **the aim of 17 ms a job is missed.** The rest is spread thinly, over cache misses and freeing what other threads allocated. Signing notes of pay, on other threads, took half as much as the whole core thread.

A later profile, of one cell with 1,000 workers and about 3 jobs a second, had 31 ms of CPU a job in that thread. Planning was 27% of it, reports 19%, tasks' results 12% and building orders 9%. No function had over 8% by itself, so we changed none. The aim would take fewer requests, or a thread for each run's replies.

A third profile, with 500 workers and 2.3 jobs a second on a crowded machine, had about 25 ms a job. The scheduler's plans were 32% of it, workers' reports 20%, encoding a barrier's replies for their digest 11%, and building orders 9%. Taking that encoding off the thread would leave 22 ms, so it was not built.
