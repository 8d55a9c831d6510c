# A scheduler whose cost follows what changed

The scheduler was written in 9a994f2, and taken out by the next commit because it missed one timed target. It came back in 269232b7. [Rebalancing](rebalancing.md) has the causes of such misses, and [crews](crews.md) a design that lost to it.

## The problem

More workers made the service slower: 9.1 tiny jobs a second with 64 workers, and 1.7 with 1,000. Every look read every live run, sorted the fleet, made every worker's forecast again,
and priced every worker for every late or queued request. A slow look made more requests late, and so the next look slower.

## How it was measured

`cargo bench -p shardproof-scheduler` plays the scheduler alone, in virtual time, against the scale model's mixed and distant workers. A job has 256 chunks of 2^17 rows and ten barriers, with 100 ms between them.
Every fleet starts with no keys, and the second half of each run is counted. Rates, latencies and shares are exact for the seed, which is 0.
Scheduling time is wall time on a machine that ran at two to ten times its cores. Like runs differed up to fivefold, so it shows only the order of magnitude. The model does not charge that time to the jobs.

| scene | | before | after |
|---|---|---:|---:|
| one job at a time, 128 workers | median | 3.1 s | 3.2 s |
| | scheduling, for a job | 261 to 317 ms | 22 to 96 ms |
| 32 jobs in flight, 128 workers | busy, hedged | 87%, 1.4% | 96%, 1.0% |
| | keys downloaded, for a job | 44 | 15 |
| 0.55 jobs a second, with stragglers and churn | median, 99% | 93 s, 155 s | 5.5 s, 9.2 s |
| | hedged, keys for a job | 10%, 303 | 0.9%, 19 |
| 1,000 live jobs of 64 tenants, 128 workers | jobs a second | 1.24 | 1.13 to 1.15 |
| | scheduling, for a job | 1,024 ms | 29 to 41 ms |
| 5 jobs a second, 1,000 workers | median, 99% | did not end in 30 minutes | 4.0 s, 5.3 s |
| | scheduling, for a job | | 34 to 76 ms |
| the same on 4,000 workers | median, scheduling | not run | 2.2 s, 160 ms |
| 8 jobs a second of 64 circuits, 1,000 workers | median, 99% | not run | 3.9 s, 9.4 s |
| | hedged, keys for a job | | 1.0%, 1.2 |

The "after" column was taken before the last changes, which touch only lone jobs, and its two rows for 1,000 live jobs come from the trials of admission.
[On real processes](runs/against-80150ee.md#jobs-of-256-tiny-chunks) it doubled the rate of tiny jobs with 1,000 workers, and gained nothing with 64.

## What was built, and what each part gains

`docs/scheduling.md` has the rules.

**The agenda, the rosters, the index of key holders and sampled offers** went in together, since each replaces one of the passes of a look. They give the fall in scheduling time.
A worker's lateness and its expected answers are now functions of the time, from two numbers for each lane, so a forecast stays true until the worker's books change.
The hedging budget and the shared slack went in with them, and were not measured by themselves.

**A census remains.** Exact running sums of speeds would need an event for every fading of a measurement. A pass whose period grows with the fleet is simpler, and costs a fixed share of the thread.

**Admission by idle time** is in the 96%, and was not measured alone against the fixed mark. Two other designs lost:

| 32 jobs in flight | busy |
|---|---:|
| The work of the open barriers, against a mark that follows the idle share | 95% |
| Counting a share of the later barriers too, with each backstop copy lowering the mark | 90% |
| The same, lowering it three times as much | 89% |

**Downloads fed on themselves.** That is probably why the old scheduler never recovered from a cold start under faults. A busy store made workers late, each lateness was a miss, and each miss restarted the fading of the sum.
With the agenda alone, and the first benchmark's unlimited downloads, the mean penalty reached 28 s of a possible 30. Differences in penalties then outweighed the charge for a download, so chunks left their keys. Meanwhile the backstop drew workers who lacked the keys.

| 16 circuits on 250 workers, from cold | median | 99% | keys for a job |
|---|---:|---:|---:|
| The agenda alone | 16.6 s | 174 s | 205 |
| Penalties fade all the time, and the backstop's open places go to key holders | 5.2 s | 13.2 s | 23 |
| And a wait for a download is no miss on a shared fleet (chosen) | 3.9 s | 6.6 s | 3.6 |
| And a charge for downloads that rises with the store's load | 4.0 s | 6.7 s | 2.7 |
| And also counting a cold run's downloads at admission | 3.9 s | 7.6 s | 2.9 |

The last two were trials of a few lines. They gained nothing, and were left out.

**One liar.** The first version failed two timed tests: a false opening cost 1.4 s against a limit of 1, and one job in ten with a garbage liar took 2.04 times a clean one.
In the first, the job had been laid out on 62 near workers in place of 92, so the liar held more chunks. A close call now goes to the wider plan. That left 1.17 s, and 2.12 times.
We guessed that the charge for a download was the cause, and let a lone job make eight moves at a sixteenth of it. That is in the history, and was taken out again. These variants were run:

| cheap moves | µs between visits, for each request | the garbage liar | a colluding third |
|---|---:|---|---|
| none | 100 | fails, with either layout | passes |
| of late or lost requests | 100 | fails | |
| those, with slowness forgiven a quarter as fast | 20 | passes | |
| of queued requests too | 20 | passes | fails |
| none | 20 | passes | fails, at 15.8 s for 14.9 |
| none (chosen, for a lone job) | 10 | passes | passes |

So the liar's slow jobs came with the longer period between visits, and a lone job now has the old scheduler's 10 µs again. That may be chance: the old scheduler has since shown such a job too, with every barrier a quarter slower, as if one worker had a chunk too many. The cause is not traced.
The colluding third's test is close to its limit, and small changes move it either way. So was the false opening's at 80150ee: 0.90, 1.00 and 0.86 s with seeds 0 to 2.

## Wrong guesses

The benchmark's first workers downloaded everything that they had ever been asked for, cancelled or not. A real worker has three downloads at a time. That made the store's overload look permanent, and led to the admission rules that lost.

## The leader's roofline

For one reply, of which a job of 256 chunks has 2,560:

| | for a reply | for a job | the limit that it sets |
|---|---:|---:|---|
| Recovering the signer, which is 32% of the 304 µs measured at 80150ee | 100 µs | 0.25 core-seconds | 4 jobs a second for each core, off the core thread |
| Bytes in, and out, measured with chunks of 2^15 rows | 3.9 kB, 1.9 kB | 9.9 MB, 4.8 MB | |
| The journal, written and read back | 3.7 kB each way | 9.4 MB each way | with the replies, 6 jobs a second on a gigabit link |
| Decisions: an estimated 15 lookups and two changes to a tree | 2 µs | 5 ms | 200 jobs a second on one thread |
| The scheduler, at its best above | 9 to 13 µs | 22 to 34 ms | 30 to 45 jobs a second |

So the link comes first, then signatures, and the scheduler last. Fifteen jobs a second need 2.3 Gbit/s and four cores for signatures.

## Profiles of the real core thread

These are `perf` samples of a coordinator on a machine that ran at two to ten times its cores. Only the shares mean much. The jobs had 256 tiny chunks, twelve in flight.

| build, workers | planning, of the core thread | the backstop | hedging | finding the next deadline |
|---|---:|---:|---:|---:|
| The earlier scheduler, 64 | 92% | over 22% | | |
| This one, 64 | 82% | 36% | 15% | 9% |
| With cheaper visits, 1,000 | 39% | 4% | 7% | under 4% |

The last row has another fleet and another load, so it does not give that change's gain by itself. Starved workers make every request overdue, and each visit then looked up every request's workers three times, and its key holders too.
Now placement reads a request's own list, hedging keeps its own period, and the backstop passes over holders while nobody is idle. What remains is spread thinly: the allocator has about a quarter, and building orders 9%.

**A backlog.** With 4,000 tiny jobs live, half of the core thread went to the ledger, which copied its indexes for each call, in case of a panic. It now rebuilds them after one.
In one run each, with 250 tenants offering 600 jobs a second, the rate at 4,000 live jobs rose from 51 proofs a second to 84. Up to 7,500 live jobs it was between 56 and 97, on a machine whose load kept changing. The tenants could not reach 10,000 in the 100 s.

**Joining.** 10,000 workers in hives of 500 had all joined after 5.8 s, in one run on loopback.

## On a quiet machine

15ad5f0c on 32 cores, over loopback, with random seeds. Jobs have 256 tiny chunks unless the row says otherwise. Each cell has three runs in order, and a dash is one that our time limit cut off. The first waited long for its host's CPUs.

| | jobs a second | the core thread, ms a job |
|---|---|---|
| 64 workers, 12 in flight | 12.8, 12.7, 11.9 | 71, 69, 77 |
| 1,000 workers | 4.8, 9.6, 11.1 | 163, 86, 76 |
| 4,000 workers | none ended in 35 s, and some jobs took 17 s | |
| 256 workers, `market`'s faults, 5 a second | –, –, 5.4 | –, –, 62 |
| 64 workers at twice their capacity, over that capacity | 1.01, 1.05, 1.03 | 75, 73, 71 |
| One-chunk jobs, 200 in flight | 188, –, 195 | 3.3, –, 3.2 |

With 10,000 in flight the benchmark ran out of open files. The aim of 50 ms is missed, and so is that for 4,000 workers, whose cause was not traced. In profiles of healthy fleets no part of the core thread stood out, beyond the allocator's quarter or so.

## What is left

- A fleet in which a third of the workers keep slowing threefold had 4.4% of its requests asked twice, against an aim of 3%. Most were the backstop's copies of a run's first step.
  [Holding requests at the leader](crews.md#holding-the-first-step-at-the-leader) did not help. It has [since](four-attacks.md#the-backstops-copies-fed-on-themselves) fallen to 2.8%.
- On a machine so busy that its workers starve, over a fifth of real requests are asked twice.
- In that backlog, receipts were issued at about 15 a second, and fell thousands behind. The cause is not traced.
- A visit reads all of a run's wanted requests, not only the changed ones.
- 64 circuits that all start cold at full load on 1,000 workers overload the store for about three minutes, mostly with the backstop's copies. The backlog then drains.
- Admission takes each thread to have 1 GiB, since workers do not report their memory. Nothing yet keeps a worker with too little from rebuilding its chunks.

## The rules of placement

1. **A step costs the median of the workers' latest times.** A worker's *slowness* is the median of its last 25 heavy steps, relative to that. Only a proven worker is believed to be fast. A slow worker without work is timed again every 30 s of proving, on a copy that no job waits for.
2. **Each chunk gets a home.** A far worker costs its round trip at every barrier, so we try several limits on distance, share the chunks by speed and load within each, and keep the quickest. In a backlog, all workers are used. Otherwise, on a shared fleet of over 32 workers, load counts fourfold in that choice, with that of later turns, and a first step goes, or moves, to whichever holder of its keys is free.
3. **Chunks go where their keys are.** Each chunk's keys are kept on four workers (`--key-copies`). A circuit with more live runs gets a copy for each, until every worker has one chunk of it. An idle cell *stocks* all its workers so, for three circuits. A chunk gets at most 32 copies that way. A download is charged twice, for its time and for its source's load, so only crowded holders cause more. With over eight circuits in use, one that is idle for 30 s is topped up to two copies, and after ten minutes not at all.
4. **Homes are rebalanced** at each barrier of a lone job, and after any failed proof. Chunks leave a worker that is well over its share, if the job gains more than rebuilding them costs.
5. **A request is late** after 1.4 times its expected time plus 20 ms, or after four allowances if its step is untimed. It is then *hedged*: sent to a second worker who would answer sooner. When several jobs share over 32 workers, some are idle, and the tenant has under 16 unpaid hedges, lateness counts twice in that comparison. A queued request moves to an idle worker if the job gains by it.
6. **A miss has a price.** The delay is added to that worker's expected times, and halves every 30 s, or every 4 s if it follows 32 timely answers and does not recur. It also halves with each heavy step that is on time, unless jobs share a small fleet. On a large one, an idle worker with such a price is sent copies to show that. While jobs queue, the worker keeps its share of them unless it leaves over one request in 16 unanswered. It is shown as `unresponsive`, which is no fault, unless it may have waited for the store or the leader.
7. **Strangers wait in line,** longest first. One that has answered, and left no request to others, is *on probation* and need not wait. A run considers half as many of the line as there are workers out of it, or more if it needs them. One without a home does one paid step, which makes it proven. Nobody can push ahead, so no other worker can keep a newcomer out. The line stands still while 256 replays of junk wait.
8. **After a failed proof, juniors are avoided.** A junior has been proven for less than two thirds as long as the median worker, as a convict's new key has. If juniors hold a third of the chunks, the first rerun keeps them.

### Hedges under load

A hedge adds work, so it can make other requests late. Two rules prevent that from feeding on itself. Neither applies to the backstop.

- **A delay that all share is not lateness.** Deadlines are put off by the leader's own lag, and for up to one second by delays that half of the fleet's recent answers show. An answer is timed when it reaches the leader, and not when the core thread takes it.
- **Each tenant has a budget** while several jobs run. 64 requests pay for one hedge. Beyond 32 unpaid hedges, a request must be later and later to get one.

A run is visited after an answer or at its next deadline, and costs nothing while it waits in the queue. When several jobs share over 32 workers, an answer that is on time causes no visit, and a late request is priced again only when its best offer could win. A hedge is offered to the chunk's key holders and a few drawn workers. The only pass over all workers is a census, whose period grows with the fleet.
