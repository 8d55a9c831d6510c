# The target, on separate machines

The target is 64 tenants on 1,000 workers, with 15 batches of 2^25 gates a second, and 99% within 10 s under faults.

## The first question

On one machine such a batch, as 16 stacked witnesses, takes the workers 14 core-seconds, its tenant about 5, and the leader 1.4. So 32 cores carry about one batch a second, and cannot show what gives way at four or more.

**With a quarter of the fleet, at real distances, what limits the rate first: the leader's thread, its link, etcd, the bucket or the tenants' machines? And where does a batch's time go?**
The answer says how many cells and stores the whole target needs.

**The run.** 44d0086, with one cell. 256 workers of one core on 32 machines: half 20 ms away, ten machines at 80 ms, and six at 180 ms. Three coordinators of eight cores, each beside etcd and Garage.
64 tenants on eight machines sent 3.75 batches a second for 107 s, by Zipf's law with exponent 0.8. Six machines sent `payments`, one `poseidon` and one `sha256`. The faults were those of the target, but no coordinator or store was killed.

| | |
|---|---|
| A lone batch | 3.6 to 5.8 s, of which 1.0 to 2.4 s is slicing and upload |
| The median under load | about 12 s, and the queue kept growing |
| Of that: between barriers, in barriers, upload | 6.0 s, 3.5 s, 2.3 s |
| The workers' CPU | 20% busy |
| The leader | 2.6 cores; its core thread 49% busy; 60 MB/s in and 80 out |
| PUTs for each job | 10.2 of replies, 10.6 of slices, 2.7 for the archive, 2 of the proof, 1.1 marks |

**The bucket gives way first,** at about 97 PUTs a second. A job of only 39 chunks has replies that are too long for their record at nearly every barrier, so each barrier had a PUT of its own. We had expected marks to dominate, and they were one PUT in 24.
The busiest tenants' machine ran out of room for its witnesses near the end, so the run has no percentile. It took 83 core-hours, a third of them while waiting for a start time that was set too late.

## The second question

The cause was [Garage's own transactions](garage-transactions.md), and cells now [lend workers](lending.md). Both were measured only on one machine or in the simulator.

**Do six cells on two stores carry a quarter of the target, and then all of it, through the loss of a coordinator and of a store's member? If not, what is the highest rate at which 99% are within 10 s?**

**The runs.** 020471f. Six coordinators of eight cores led six cells. Three cells shared each of two stores, each of three more machines with etcd and Garage.
64 tenants on 32 machines of eight cores, 20 ms away, sent batches of 16 witnesses by Zipf's law with exponent 0.5. A steeper law would have asked more of the first tenant's machine than it can slice.
Of every eight machines, six sent `payments`, one `poseidon` and one `sha256`. The circuits were registered while only 16 workers were there, so `payments` had 39 chunks. The machines were AMD EPYCs of mixed models.

### A quarter

256 workers as before, and 450 batches at 3.75 a second, with stragglers, liars and churn. No coordinator or store was killed. Every proof verified.

| seconds | batches | median | 90% | 99% | slowest | within 10 s |
|---|---:|---:|---:|---:|---:|---:|
| all | 450 | 6.1 | 9.2 | 14.4 | 17.2 | 94% |
| `payments` | 353 | 5.9 | 8.6 | 13.1 | 15.8 | 97% |
| `poseidon` | 57 | 6.3 | 9.2 | | 16.9 | 93% |
| `sha256` | 40 | 9.1 | 12.5 | | 17.2 | 73% |
| those that a liar spoiled | 13 | 12.1 | | | 17.2 | 46% |

The median wait between barriers fell from 460 ms to 50. Garage, a second store and five more cells all changed at once, so we cannot say what each gave.
Now `wires` takes 1.8 s and `open` 0.8 s, where one cell with the whole fleet took 1.1 and 0.4. A job ran on about 20 workers instead of 37, since each cell has a sixth of the fleet. Slicing and upload take 1.3 s.

### All of it

744 more workers joined two minutes before the load, which went from nothing to 15 batches a second. **The service collapsed to 2.5 proofs a second,** fewer than the quarter had made.
After 70 s over 570 jobs were live. Seven tenants' machines ran out of room for their witnesses, so we ended the run after about 90 s, before either kill. The 170 proofs that came all verified, with a median of 52 s.

| from second 30 to 70 | |
|---|---|
| The six Garage nodes sent | 1.6 to 1.7 GB/s at the end, against 0.3 for the quarter |
| Hedged requests | 27% |
| A core thread | 12 to 37% busy |
| A mark | about two a second in each cell |
| Keys on a new worker's disk at the end | 80 to 190 MB, of the 1.9 GB that the three circuits have |

So neither the leaders nor the workers' CPU was the limit. **We think that it was keys.** The new workers had fetched nothing while the service was idle, since each chunk had its four copies.
Under load they were given chunks, and each had to download about 15 MB first. That filled the stores, which made slices, marks and other keys late. Late requests were then copied to yet more cold workers.
The scheduler's model [had such a loop](event-driven-scheduler.md), and its remedy is not enough on real stores. We did not separate keys from slices in the stores' traffic, or try a load that rises slowly.

What to try, in this order:

1. Give each cell a budget for keys in flight, under which a request waits for a worker that has its keys. The backstop's copies need one too.
2. Take keys off the stores that marks use. Coordinators already [serve them on an ordinary S3](inputs-from-standbys.md), and their links were nearly idle.
3. Let idle workers fetch a share of the keys ahead, slowly.

Over both runs 25 workers logged a lie, and 24 had been convicted when we stopped, with hundreds of jobs unfinished. No other worker was.

**The benchmark got in the way.** It waits for a quiet fleet after each phase, which took up to three minutes, and cost us a start. We stopped it in that wait after the quarter, so the figures are from its log, and no evidence was replayed.
It also takes a quintic circuit's witness for a quarter of its size, and keeps each until its proof has come. These runs took 345 core-hours.

## The third question

Keys now have a budget, and spare workers stay in their cells. The model of one cell no longer collapses, but an earlier model did not either.

**Do 1,000 real workers now carry 15 batches a second? Which size of chunk gives the shorter tail, and what do the two kills cost?** The collapse did not show on a quarter of the fleet, so no smaller one can answer.

**It collapsed again, to 5.9 proofs a second** over the first 106 s, and 4.9 by the time we stopped. The median of those that ended was 23 s. That was with 78 chunks, on two stores, and the load began 30 s after the workers had joined.
This time keys were not first. In the first 20 s a cell awaited only 30 to 50 MB of them, yet its jobs already piled up. The workers' CPU was about 7% busy.
Each Garage had to take 7.5 jobs a second, or about 200 PUTs. A cell wrote three to six marks a second, and a job spent 4.2 s between barriers.
Then slices came late for everybody, the backstop copied up to four requests in five, and most workers were marked unresponsive. Lending moved workers towards the stalled queues, and left one cell with 55.

## The fourth question

**With a store for each cell, does a cell keep its sixth of the target within 10 s, and with which cut?** Such cells share little, so two of them with a third of the fleet can answer.

336 workers ran the code of the third question, with 24 tenants on twelve machines. **This time no machine had IFMA,** so a batch took the workers about 59 core-seconds. Every proof verified.

| chunks of `payments` | batches a second in each cell | median | 90% | slowest | within 10 s | between barriers |
|---:|---:|---:|---:|---:|---:|---:|
| 39 | 2.5 | 15.0 | 28.2 | 46.8 | 2% | 0.77 s |
| 77 | 1.25 | 7.6 | 10.6 | 28.6 | 84% | 0.74 s |

The stores were no longer the limit, and nothing collapsed. Two other things were.

- **Stragglers at the three heavy barriers.** With one worker in twenty straggling, nearly every job has one. With 39 chunks half of the answers to `wires`, `helper` and `open` were in after 1.3, 0.45 and 0.8 s, and the last after 3.5, 1.9 and 1.9 s. A hedge is due only once the step is clearly late, and often goes to a worker without the keys.
- **The leader's core thread.** A request cost it 0.17 ms with 15 live runs, and 0.6 ms with 45, when it was 87% busy. So finer chunks, which shorten the first wait, bring on the second.

The two rows differ in both cut and rate, so they do not say what each gave.

## The fifth question

Since then slicing is two to three times as fast, a stalled queue borrows no workers, and keys no longer hold up a worker's slices.

**With six stores, does the whole fleet carry 15 batches a second through both kills? If the times are missed, at what rate do they hold?**

**The rate is met, and the times are missed.** ab83db4 ran on 181 machines with IFMA, 18 of them for the stores. Their hosts were crowded: under load, many of the coordinators and stores waited for a core about as long as they ran.
Before the runs we replaced the two coordinators' machines that waited most. The workers joined about a minute before the first run, and the second followed on the same fleet. [results/target](../results/target) has both.

| batches a second | chunks of `payments` | batches | median | 90% | 99% | slowest | within 10 s |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 7.5, with no kill | 77 | 750 | 4.9 | 11.8 | 20.6 | 23.1 | 83% |
| 15, with both | 39 | 4,600 | 7.7 | 12.8 | 19.0 | 35.8 | 73% |

In the second run cell 0's leader was killed after 145 s, and started again 20 s later. Another led after 1.2 s. One store's etcd and Garage were killed after 225 s, and stayed down. No ten seconds after the first made fewer than 12 proofs a second.
Every proof verified. The 34 convicts had all logged a lie, and every spoiler was among them. Two of those verdicts came before the load began, and the benchmark replayed the other 32. A batch took the workers 24 core-seconds, so they were about a third busy.

**What stops it is the busiest cell.** A tenant goes to the cell with the fewest tenants, whatever it sends, so one cell got 26% of the batches and another 10%.

| a cell's batches a second | 1.4 | 2.0 | 2.4 | 2.5, and the killed leader | 2.7 | 3.9 |
|---|---:|---:|---:|---:|---:|---:|
| median | 4.8 | 6.9 | 6.1 | 8.8 | 7.4 | 10.4 |
| of that, between barriers | 0.5 | 1.3 | 1.1 | 2.2 | 1.8 | 3.4 |
| within 10 s | 97% | 89% | 93% | 65% | 84% | 44% |
| within 10 s at half the rate, with twice the chunks | 96% | 98% | 99% | 97% | 100% | 40% |

That cell's core thread was 70 to 85% busy, at 2,000 requests a second. Half the rate with twice the chunks is about as many requests, and it was as late. The other five cells then had 98% within 10 s.
So no rate that we tried kept 99% within 10 s. We did not try 7.5 a second with 39 chunks, which looks the likeliest. The default cut for this fleet has 156 chunks, and would be worse than either.

`sha256` has three times the rows, and its median was 11.4 s. A spoiled job's was 11.2 s, and 1.2% of the jobs were spoiled, so those alone nearly use up the 1%.

What to try, in this order:

1. Find why a request costs the core thread 0.4 ms here, against 0.03 ms with tiny chunks on one machine.
2. Cut a circuit for its cell's load as well as its workers, and place tenants by what they send.
3. Hedge a straggler sooner at the three heavy barriers, and [overlap a spoiled job's attempts](spoiled-jobs.md).

The run on two stores also showed two bugs. Workers refused inputs for their digests, which were [transfers that the leader had cut short](bugs/cut-transfer-looks-like-damage.md). One Garage node answered 422 reads with ["version is deleted"](bugs/version-is-deleted.md).
The runs of the last three questions took 725 core-hours.

## The sixth question

**Why does a request cost the core thread ten times as much on separate machines as on one?** The records hold only its wall time, which may be work, waking other threads, or waiting for a core.
One cell with the busiest cell's load can answer, under a profiler: 3.9 batches a second on 208 workers.

**It was mostly waiting for a core.** 9e9e329 ran on hosts that were not crowded, with twelve tenants, 39 chunks, the same faults of workers, and no kill. All 390 proofs verified.

| | the busiest cell of the fifth question | this cell |
|---|---:|---:|
| Median | 10.4 s | 4.8 s |
| Within 10 s | 44% | 99.7% |
| Between barriers | 3.4 s | 0.7 s |
| The core thread, for a request | 0.4 ms | 0.14 ms, and 0.2 under the profiler |

The two differ in [lending](lending.md#chance-is-not-a-change) too, which the lone cell lacks. Our guess that the leader's code had to change was wrong for such hosts. But nobody chooses a rented host, so the leader needs headroom.
It used 3.2 cores, or 0.8 core-seconds a job. A fifth of that was switching and waking threads, and a seventh was the allocator. The run took 29 core-hours.

## The seventh question

The leader, the store, slicing, blame and placement have all changed since, each measured on one machine or in a model.

**What do they gain on that same cell, and does it now carry the default cut?** The answer decides the default, before the whole target is run again.

**No gain showed, on more crowded hosts, and the default cut is too fine.** This was b4f6890 with [early blame](early-blame.md), at 3.9 batches a second. Three runs followed each other on one cluster, and the table divides two of them by time.
The first had a median of 9.2 s in all, and 62% within 10 s. The last two were stopped with 16 and 32 batches unfinished.

| chunks of `payments` | cores that the host withheld | marks a second | the core thread | median | proofs a second |
|---:|---|---:|---:|---:|---:|
| 39 | 1.5 of the coordinator's 8 | 20 to 27 | 26 to 41% busy | 6 s | 3.8 |
| 39 | 2.2 of one store member's 4 | 6 to 8 | 29 to 38% | 11 s | 3.9 |
| 153 | about 0.1 of the coordinator's | 9 | 81 to 93% | 10 s | 3.3 |
| 153 | 3 of the coordinator's | 4 | 100% | 29 to 41 s | 1.9 |
| 77 | 1 to 4.6 of the coordinator's | 3 to 5 | 86 to 100% | 34 s | 2.3 |

A request still costs the core thread 0.14 ms on a quiet host, so a leader makes about 7,000 a second. A service of several cells now cuts a circuit so that its leader keeps up with all its workers, which gives 39 chunks here.
One cell kept the fine cut, and now [does so up to 256 workers](default-cut.md). A lone job took about 3.2 s with either, but its keys were cold, and without IFMA its steps are 2.5 times as long.

**One slow member of a store tripled every barrier,** though two would have made a quorum. A third of the requests went through it, and each mark's listing waited for it.
Now a member whose probes take over twice the median's time, plus 5 ms, is asked last, and that listing does without it. Other listings still hear every node, since a restore wants even a blob that only one has.
We did not take the first two answers always, since a request that is given up loses its connection. A slow leader of etcd still delays every commit. These runs took 73 core-hours.

## The eighth question

**With steady shares, slow members passed over and the default cut, does the whole target keep its times through both kills?** Lending and a takeover under load need all six cells.

**No. Two starved leaders fell behind, so the rate was missed too.** 6ca3ce1 ran with another seed, and its stores had four cores each. Before the run we replaced one starved coordinator's machine, and got one that was hardly better.
Cell 0's leader was killed after 143 s, and a member of cell 1's store after 223 s. We stopped after 447 s, with 129 of 4,600 batches unfinished. All other proofs verified. The median was 6.6 s, 67% were within 10 s, and the slowest took 305 s.

| cell | cores withheld from its leader, of 8 | batches a second | median | slowest | within 10 s | of those due after 40 s |
|---:|---:|---:|---:|---:|---:|---:|
| 3 | 0.7 | 1.9 | 4.5 | 12.0 | 98.4% | 99.2% |
| 1, with the killed store member | 1.0 | 2.8 | 5.5 | 17.2 | 94.6% | 97.1% |
| 2 | 1.1 | 3.6 | 5.4 | 15.8 | 96.0% | 99.7% |
| 0, with the killed leader | 2.1 | 2.4 | 6.6 | 19.4 | 86.7% | 90.3% |
| 5 | 3.9 | about 2 | over 45 | over 180 | under 9% | none |
| 4 | 4.2 | about 2.7 | over 50 | over 300 | under 9% | none |

After the kill, cells 0 and 1 changed machines. The second column is that of the first.

- **A leader with half its cores withheld makes 1.3 to 2 proofs a second,** and its core thread is full. Nothing moves its cell or its tenants to a better machine.
- **Its rate then falls,** to 0.6 in cell 4's worst minute. It marks workers unresponsive and copies their requests. Workers were lent to and fro, 7,000 times in five minutes, since a cell with a backlog still follows every swing. We have not separated those causes.
- **A cold fleet uses up the 1%.** Its workers had joined a minute before, and only half of the first ten seconds' batches were in time.

The fifth question's hosts were crowded too, and no cell fell behind there. We have no record by which to compare the two, so we cannot rule out that a starved leader now does worse. `sha256` has twice the chunks that it had then.

All 22 spoilers were convicted, and the first 33 verdicts match the rogues' logs. We copied those logs too early to check the last three. The benchmark replayed 17 bundles.
By the end five of the six leaders' hosts were starved, so we did not try a lower rate. The run took 311 core-hours.

What to try, in this order:

1. Let a leader whose core thread is full hand its cell to a coordinator with time to spare. Until then, let it neither lend nor borrow, and count its own delay against no worker.
2. Make a request cheaper: reports, planning and opening barriers each take about a third of the thread.
3. Give new workers work before the load needs them, so that their speeds are known.

## The ninth question

The bucket has left the barrier, a batch is one object, idle workers get keys ahead, and a late leader makes way. All of that was measured with [taped workers](taped-load.md), which download no key, fill no link, and have one circuit.

**With real workers, keys and links, do three coordinators and one store keep a quarter of the target within 10 s, from a cold fleet and through all three outages? And what does a batch then cost their machines?** The second answer says whether 36 cores can carry the whole.
One machine proves about one such batch a second, so it cannot answer. A quarter of the fleet is one busy cell, which is the smallest size that has the target's queues.

**The rate held, and the times were missed. No machine had IFMA, so the workers were the limit.** 0db82e59 ran with one cell, on three coordinators of eight cores and three stores' machines of four. 256 workers and eight tenants' machines were placed as before, with 16 tenants. `--expected-workers 1000` gave the whole fleet's cut: 39 chunks of `payments`, and 126 of `sha256`.
A batch took the workers about 60 core-seconds, where it takes 25 with IFMA. So a second run followed on the same fleet with new circuits, at the rate that leaves it as busy as the target's. Every proof verified, and exactly the liars were convicted. [results/target](../results/target) has both.

| | 3.75 a second, for 300 s | 1.5 a second, for 150 s |
|---|---|---|
| Batches | 1,125 | 225 |
| Within 10 s | **3.9%** | **92%** |
| Median; 90%; the slowest, s | 15.6; 25.5; 66.2 | 6.0; 9.3; 15.0 |
| The median of `payments`; of `sha256` | 15.1; 46.5 | 5.9; 8.2 |
| Spoiled, and their median | 53; 20.3 s | 10; 9.3 s |
| `wires`; `open`; the other barriers; between them, s | 3.5; 1.8; 2.7; 0.65 | 1.7; 1.0; 1.2; 0.24 |
| Busy cores of a workers' machine's eight: at 20; 80; 180 ms | 7.4; 7.0; 6.4 | 4.0; 2.0; 0.5 |
| Busy cores of the three coordinators together | 6.5 | 3.3 |
| Of the three stores' machines together | 7.1 | 2.7 |
| MB a batch that the workers' machines received | about 85 | about 20 |
| The most cores that a host withheld, on average | 0.5 | 0.3 |

The machines' cores and bytes include the tunnels between them, so both err high. A new worker still lied every ten seconds, so a batch met four and ten times the target's liars.

**The store's fault was only half played.** Our start script gave `bench-outages` no process for Garage, so only etcd's leader was killed. The script still said that it had killed both.

- **Nothing collapsed,** though the fleet was nearly nine tenths busy. The queue stayed level, and another coordinator led within a second of each kill. `sha256` took most of the wait.
- **The stores' cores may be the next limit.** A batch cost their machines about 1.9 core-seconds in both runs, against 0.3 in the taped load, and the coordinators' 1.8 to 2.2 against 0.7. At 15 a second that would be 28 cores of 12, and 27 of 24. Some of it is fixed, and some is the tunnels. We did not split it.
- **Keys are most of the bytes.** A batch's slices are about 5 MB. On a full fleet requests go to workers that lack their keys, and those come from the store. The taped load downloads no key, so it cannot show this.
- **Making way was unreliable.** In the first run the leader that was held to half of its CPU kept its cell for the whole minute. In the second it made way after 4 s. Three other times a leader made way with no fault of ours, on a reading that 43 to 50% of its time was withheld. Its host's average was under a tenth, so those were short spells, or the gauge is wrong.

What to try, in this order:

1. Count the bytes of keys and the stores' CPU by cause, and keep keys off the stores: standbys' links and cores were nearly idle.
2. Log the rule's inputs while a leader is late and stays, and find why that one stayed.
3. Trace [the collapse of one cell](where-the-time-goes.md#through-the-outages) on the taped load.

The two runs took 84 core-hours.

## The tenth question

The ninth run's three leads have been followed, on one machine and in the model: keys come from the standbys, a full fleet is kept evenly busy, old runs store few bodies, and the gauge of withheld time is mended.

**With real links, does a quarter of the fleet now keep 99% within 10 s? And what does a batch cost the stores' and the coordinators' machines, program by program?** The ninth run could not split that cost from the tunnels', and it decides whether the whole can be carried.
One machine has neither the links nor a fleet's keys. [`bench-target`](../deploy/bench-target) now plays each machine's part, and gives a quarter of the fleet a quarter of the liars.

**The quarter still misses, and now only for want of the workers' CPU.** Again no machine had IFMA. ef156e3f ran with one cell, and the machines of the ninth question. A second run on the same machines had half the rate, which leaves them as busy as IFMA would. Every proof verified, blame was exact, and this time Garage died with etcd's leader.

| | the ninth: 3.75 a second | 3.84 a second, for 180 s | 1.92 a second, for 200 s |
|---|---|---|---|
| Batches; tenants | 1,125; 16 | 691; 16 | 384; 8 |
| Within 10 s | 3.9% | **68%** | **99.7%** |
| That of the worst tenant; the best | | 35%; 85% | 97%; 100% |
| Median; 99%; the slowest, s | 15.6; 58; 66 | 8.8; 18.1; 21.8 | 4.7; 8.2; 10.2 |
| The median of `payments`; of `sha256` | 15.1; 46.5 | 8.6; 11.6 | 4.6; 6.0 |
| Spoiled, and their median | 53; 20.3 s | 6; 15.3 s | 4; 7.5 s |
| Upload; `wires`; `open`; other barriers; between them, s | 1.7; 3.5; 1.8; 2.7; 0.65 | 1.1; 2.6; 1.4; 2.1; 0.33 | 0.8; 1.4; 0.9; 1.3; 0.20 |
| Busy cores of a workers' machine's eight: at 20; 80; 180 ms | 7.4; 7.0; 6.4 | 6.6; 6.0; 4.5 | 3.9; 2.6; 1.2 |
| The workers' core-seconds for a batch | 61 | 49 | 50 |
| MB a batch that the workers' machines received | about 85 | 18 | 12 |
| Busy cores of the three coordinators; those of our program | 6.5 | 5.3; 3.4 | 3.4; 1.8 |
| Of one live store's machine: all; Garage; etcd; the tunnel's programs | about 2.4 | 1.45; 0.55; 0.24; 0.40 | 0.96; 0.28; 0.21; 0.27 |
| The most cores that a host withheld, on average | 0.5 | 1.6 | 1.3 |

The columns differ in more than the code: the ninth had other hosts, four times the liars for each batch, and no dead Garage. Our kernels gained a tenth at most, so some of the fall from 61 to 49 is the hosts'.

- **The limit** for `payments` here is about 3 s: 0.6 of slicing and upload, 1 for a chunk, and ten round trips of 80 to 180 ms. A lone batch took 2.8 to 5.4 s. At half the rate the median is 1.6 times the limit, and at the full rate three times.
- **At the full rate batches wait at workers.** In the last 40 s, with no outage, the median was 7.4 s, and 98% were in time. A change of leader stops the one cell for up to 3.3 s, and a fleet that is three quarters busy needs 20 to 30 s to catch up.
- **The workers' time is arithmetic.** In a profile of one machine, the AVX2 field routines had over three quarters of the samples, most of them in the products that an MSM uses. No hashing, signing or decoding stood out.
- **Making way worked:** the starved leader resigned after 4.6 and 3.8 s. In the first run its heir's host withheld a third of its time, and the heir made way too, 19 s later. The slowest batches met both changes.
- **The second run's 6.5 s with no proof** at the kill is mostly chance. One batch was live, and it took 6.6 s. A leader was elected in 0.6 s, and all workers had joined 0.2 s later.

## The eleventh question

The quarter misses for want of the workers' CPU, so the whole fleet would too, and would say little else.
**Do three coordinators and one store, on their own machines, carry the whole target's count of jobs, requests and tenants through the outages?** The taped load has no links, and shares one disk and one kernel.
The same 256 workers can answer, if each batch has an eighth of the gates in as many chunks.

**They do.** ef156e3f ran with three cells and 64 tenants, at 15 batches a second for 150 s, with `--gates 2^22 --chunk-size 2^10`. That gave `payments` 61 chunks where the target has 39, and nine barriers. It had a quarter of the target's liars and sessions, and under a third of its slices' bytes.

| | |
|---|---|
| Batches; within 10 s | 2,250; all |
| Median; 99%; the slowest, s | 3.8; 8.0; 9.5 |
| The longest time with no proof | 0.9 s |
| Between barriers, for a whole job | 0.5 s |
| Busy cores of the three coordinators; those of our program | 9.3 of 24; 6.3 |
| Of one live store's machine: all; Garage; etcd; the tunnel's programs | **2.7 of 4;** 1.1; 0.4; 0.8 |
| The most cores that a host withheld: of a coordinator; of workers | 0.8; 2.3 |

- **The stores' machines would be next.** Between the tenth question's two rates, a full-size batch added 0.25 core-seconds to each. Fifteen a second would then take about 4.3 cores of 4, of which a quarter is the tunnels'. That is a line through two points, with one cell.
- **Garage logs an error for each block that a dead node lacks:** 13,000 in 100 s on each survivor.

The three runs took 120 core-hours. [results/target](../results/target) has them. The whole fleet was not run, since on such hosts its result is known to be a miss.

What to try, in this order:

1. Cut the workers' CPU without IFMA. At 40 core-seconds a batch the fleet would be 60% busy. Twelve barriers [would give back 6 to 8%](workers-cpu.md), and a busy fleet could choose them. The rest must come from the MSM.
2. Cut a batch's bytes and PUTs in the store: marks, and the two copies of each proof.
3. Make a change of leader cost a busy cell less than 3 s.

## The twelfth question

A chunk now takes about three quarters of its earlier CPU without IFMA, by [a scheduled product](scheduled-products.md) and less work around the MSMs. A new leader asks for all of a run's lost replies at once. The model then has under 1% of a quarter's batches late.

**With real links and hosts, does a quarter of the fleet now keep 99% within 10 s?** If it does, and the taped load too, the whole fleet follows. One machine cannot give 256 workers a core each.
The same workers then answer two more questions that need a fleet: how long does a lone job of 2^25 gates take on 256, and what do batches lose if they start as JSON on tenants' machines of two cores?

**It does, on these hosts, and they had IFMA.** So these runs do not show what the new product gains, and the tenth question's miss is not answered. b7e06f56 ran on that question's layout, with all three outages. Every proof verified, and blame was exact.

| | ready witnesses, 300 s | JSON inputs on two cores, 200 s |
|---|---|---|
| Batches; within 10 s | 1,152; all | 768; all |
| Median; 99%; the slowest, s | 1.96; 4.18; 5.15 | 1.94; 3.94; 5.78 |
| Until the acknowledgement, s | 0.40 | 0.68 |
| The longest time with no proof, s | 1.7 | 2.3 |
| The workers' core-seconds for a batch | 15 | 14 |
| Liars; convicted | 7; 7 | 5; 4, with both who spoiled an attempt |

Calculating costs a batch 0.3 s, but workers begin meanwhile. The circuits of the second column are compiled whole, and have up to 6% fewer rows. Its busiest tenant sent 0.57 batches a second, where the whole target's sends one.

| ten lone jobs, on 256 workers | chunks | median; slowest, s | until the acknowledgement, s |
|---|---:|---|---|
| 16 stacked witnesses | 612 | 1.42; 1.65 | 0.49 |
| One witness, row by row | 254 | **4.23;** 4.70 | 1.62 |

**The second row misses its 2.5 s,** and a4579d1 took 3.9 s on other hosts. We did not run the two in turn. In its median job `wires` ended after 2.2 s, behind the tenant's slicing. The other nine barriers took 2 s on only the 128 near workers, with up to three chunks each.

## The thirteenth question

The quarter holds, and the taped load too. **Does the whole target hold, with 1,000 real workers and three cells?** Only the whole fleet has its sessions, liars, keys and bytes at once.
If it holds, the same machines take 30 batches a second, which one machine cannot: its 14 cores for coordinators stop at 19. The quarter's machines stay, and the rest are added.

**The target holds, in the second of two runs.** All three are of b7e06f56, on AMD EPYCs with IFMA, with 16 tenants' machines.

| | the first, with disks of 8 GiB | the second | 30 a second, for 120 s |
|---|---|---|---|
| Batches; verified; within 10 s | 4,500; 1,459; **32%** | 4,500; all; **all** | 3,600; 2,760 when we stopped; **15%** |
| Median; 99%; the slowest, s | of those: 3.2; 11.6; 17.3 | 2.80; **5.96;** 9.86 | of those: 51; 123; 141 |
| Over 6 s | | 44 | |
| Tenants' 99th percentiles: least; median; most | | 3.6; 5.7; 9.9 | |
| Spoiled, and their median | | 34; 5.2 s | |
| The longest time with no proof, s | all after 120 | 0.87 | 2.4 |
| Liars; convicted | 13; 12 | 32; 32 | 22; 22 |
| Upload; `wires`; `open`; other barriers; between them, s | | 0.78; 0.55; 0.31; 0.89; 0.46 | 44; 0.68; 0.36; 1.24; 1.64 |
| Busy cores: of the coordinators' 24; of a surviving store's 4 | | 10.2; 2.5 and 2.8 | in the first 20 s: 15.2; 3.2 to 3.4 |
| Cores that hosts withheld, on average: a coordinator; a store; workers | | 0.4; 0.2; 1.3 at most | 0.7; 0.4; 3.2 at most |

- **The first run's stores were too small, by our mistake.** We put them on volumes of 8 GiB, where [the manual](../docs/stores.md#when-a-store-is-full-or-slow) asks for three minutes of writes, or about 14 GB. Garage filled them after 95 s. The fault then killed one member of etcd, and a second died of its full disk two seconds later, so nobody could lead. The log's missing packs, as far as we traced one, had never been stored.
- **The second run changed only the volume,** to the machines' own with 24 GB free, and kept its seed. That file system has no journal, so a sync may be cheaper. Its use rose steeply for 75 s, and peaked at 8.8 GB on one survivor and 10.1 on the other. Somebody else read both runs' logs, and found the second as strict in load, faults and limits. We did not check that the first run's acknowledged batches would have ended once it had room.
- **The harder 6 s is met with no margin.** 45 late batches would still have passed. The worst ten seconds were those in which the leader began to starve. It made way after 3.4 s, and its heir led 0.6 s later. After the kill, another led in 1.1 s.
- **A batch takes 0.8 s longer than in the quarter.** Half of that is the upload, and most of the rest is between barriers. Both wait for the stores.
- **At 30 a second uploads queue, and the stores are the likely cause.** With steal, their machines were 83 to 95% busy, and each took in 130 to 140 MB/s. Coordinators were at two thirds, and workers under half. We had expected the coordinators to fill first.
- **That overload cost rate.** It made 24 proofs a second before the outages, and about 12 after them, which is less than the same two survivors had carried at the target. We did not trace that. A second store is the way to 30 that we have.

[results/target](../results/target) has the runs, with each tenant's percentile. These two questions took 710 core-hours, of which the failed run took about 240.

## The fourteenth question

**With coordinators and stores in three regions, 30 to 60 ms apart, what does a full-size batch lose, and what does the loss of the leader's region cost?** One machine has shown it only with tiny batches.
An eighth of the fleet and of the rate is enough, since the round trips do not depend on either.

**Three regions cost a batch 1.7 s, and 96.5% were within 10 s through the loss.** So both aims, 1.5 s and 99%, are missed. None took over 15 s. b7e06f56 ran with one cell and 128 workers with IFMA, at 1.92 batches a second for 280 s. Tenants were 20 ms from every region. All 537 proofs verified, and blame was exact.

| due | | batches | over 10 s | median; slowest, s | until the acknowledgement, s |
|---|---|---:|---:|---|---:|
| 0 to 45 s | no delay between regions | 84 | 0 | 2.0; 3.1 | 0.66 |
| 48 to 112 | 30, 45 and 60 ms | 122 | 0 | 3.7; 6.4 | 1.18 |
| 112 to 130 | the leader's region falls silent at 120 | 39 | 6 | 7.8; 12.4 | 1.98 |
| 130 to 239 | the other two, 45 ms apart | 212 | 0 | 4.5; 8.0 | 1.39 |
| from 239 | it returns at 240 | 75 | **13** | 7.0; 13.6 | 1.52 |

- **The loss was handled as planned.** Another region led after 3 s, and drew etcd's leadership 10 s later.
- **The return cost more than the loss.** 25 s after it, the leader made way for a standby, and no proof came for 6.6 s. Our rule weighs the gain of a nearer leader, and not what the change costs across regions. With that one change left out, about 1% would have been late.
- **The floor** is about fifteen commits of 30 to 45 ms, or 0.6 s. The median batch waited 1.2 s between its barriers.

That took 28 core-hours.

What to try, in this order:

1. Run a quarter on hosts without IFMA, which decides whether the target holds there.
2. Find why overloaded stores lose rate, and cut a batch's bytes in them. Then give 30 a second two stores.
3. Across regions, keep a leader whose batches are on time, and make a change of leader take fewer round trips.
