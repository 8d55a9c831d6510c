# Where the time goes

**These are figures of [taped workers](taped-load.md), and the size used was one machine of 32 cores,** an AMD EPYC without IFMA. The target has over a thousand. Coordinators, etcd and Garage are real, with fsync. [The manual](#the-rows-of-the-table) defines each row.

## Before the bucket left the barrier

This is 40b0be84 with the rig of 37ec7d58. It has 507f417b's design and none of the later changes for speed. It is one run of 600 batches of 2^25 gates, at 15 a second, from 64 tenants, on 1,000 workers with stragglers, liars and churn. Every proof verified, and exactly the five liars were convicted.

```
shardproof-lab taped --jobs 600 --cpus 0-15:16-23:24-31 --cells 3 --scenario market
```

| | measured | limit | how the limit is counted |
|---|---:|---:|---|
| Proofs a second | **10.3** of 15 | 38 | 1,000 cores, at 26 core-seconds a batch |
| From due to fetched: median; 99%; slowest | **15.2 s; 37.3 s; 38.3 s** | 1.56 s | 0.5 s of slicing, and for each of twelve barriers its longest chunk and 20 ms. Coordinators and stores count as free. |
| One job alone | 3.2 s | 1.56 s | the same |

A job's phases, in ms. Each is the mean over the jobs, and a job's machines are the workers of its 39 chunks.

| phase | barriers | limit | half finished | 90% | the last | the last, in the slowest 1% of jobs | one request: median; 99% |
|---|---:|---:|---:|---:|---:|---:|---|
| Before the first request | | 0 | | | **7,737** | **31,367** | |
| wires | 1 | 952 | 627 | 943 | 1,459 | 1,110 | 470; 1,585 |
| lanes | 2 | 119 | 236 | 402 | 566 | 397 | 102; 296 |
| helper | 1 | 41 | 102 | 180 | 233 | 177 | 84; 251 |
| rounds | 5 | 155 | 444 | 794 | 1,011 | 924 | 61; 232 |
| table | 1 | 20 | 72 | 137 | 172 | 117 | 39; 210 |
| fold | 1 | 24 | 72 | 138 | 173 | 119 | 40; 208 |
| open | 1 | 254 | 355 | 563 | 775 | 690 | 311; 972 |
| Between barriers | | 0 | | | **4,335** | 2,174 | 402; 831 |
| After the last reply | | 0 | | | 901 | 727 | |
| **All** | 12 | **1,564** | 14,880 | 16,130 | **17,363** | 37,802 | |

The long tail, from 90% to the last, is 1.2 s of 17.4.

| up to the 90%, a job's workers were | share |
|---|---:|
| waiting for the leader and the stores, between barriers | **58%** |
| waiting for other workers | 17% |
| computing | 11% |
| sending: the round trip | 7% |
| waiting behind their other requests | 4% |
| waiting to be asked | 3% |
| waiting for keys and slices | under 1% |

Taped workers have no disk. Some thread waited for the stores' disk 15% of the time, and Garage's three nodes wrote 150 MB for a job's 8.4.

| why the last reply was later than the median one | share of that delay |
|---|---:|
| It waited behind its worker's other requests | 40% |
| It was asked for late, as a hedge or for want of its slices | 28% |
| Its worker was further away | 25% |
| More computing: a larger chunk, or one that had moved | 5% |
| A straggler's own reply; keys | 1%; 1% |

A straggler that is hedged counts in the second row. In an earlier pair of runs that row was 14% without faults, and 40% with them.

| a job cost | |
|---|---|
| CPU, ms | coordinators 1,009, Garage 514, etcd 115 |
| The core threads, ms | 106: planning 42, calls 33, tasks 27, sending 3, commits 2 |
| Requests to the bucket | 49.9, of which 28.6 are PUTs |
| Requests to workers | 479, of which 9.6 are hedges |

A coordinator peaked at 875 MiB. The host withheld 0.2% of the CPU. The rig was a little short: 1% of its workers' timers ran 32 ms late.

**The machines mostly waited, so coordination is what to change.**

1. **The stores are the limit on the rate.** At 630 ms a job, 15 a second need 9.4 cores, and they have eight. Every barrier waits for them.
2. **The slowest jobs had not begun.** They spent 31 of their 38 s before any worker was asked. A tenant's uploads take turns, and the busiest sends one a second, so we take this for its queue. We did not split the waits by tenant.
3. **Among the workers, queues come before distance.** The fleet was a quarter busy, and yet the last reply was most often one that waited behind another.

One cell without faults made 5.3 a second, with a median of 25.8 s and 1.2 s between barriers. Its core thread took 121 ms a job. The host withheld 13% of that run's CPU.

## After the bucket left the barrier

d3162b20 ran in turn with 507f417b, three times each. Both ran under d3162b20's lab, on one tape, so only the coordinators differ. The command is the one above, with `--binaries`. All 600 proofs of every run verified, and blame was exact, with four to seven liars. No server was killed.

| at 15 a second: each run, in order | 507f417b | d3162b20 | limit |
|---|---|---|---:|
| Proofs a second | 10.9; 10.4; 11.7 | 16.5; 16.2; 16.8 | 38 |
| From due to fetched: the median, s | 13.2; 15.2; 11.8 | **5.1; 5.8; 5.5** | 1.56 |
| 99% | 36.2; 37.0; 27.9 | **8.2; 8.7; 8.5** | |
| The slowest | 36.9; 40.0; 29.3 | 9.3; 10.2; 11.0 | |
| The slowest of the first ten seconds, which the rows above leave out | 16.2; 16.6; 16.1 | 13.0; 15.7; 14.8 | |
| Between barriers: the median, ms | 401; 420; 370 | **35; 51; 45** | |
| 99% | 823; 690; 688 | 134; 187; 181 | |
| A job's CPU in coordinators, ms | 1,046; 1,025; 978 | 778; 803; 784 | |
| In Garage | 500; 449; 435 | 293; 300; 292 | |
| In etcd | 110; 110; 102 | 102; 97; 97 | |
| The core threads, ms | 107; 116; 113 | 54; 63; 57 | |
| PUTs a job | 28.5; 28.3; 28.6 | 18.5; 18.4; 18.5 | |
| All requests to the bucket | 49.4; 49.1; 49.5 | 37.2; 35.9; 36.5 | |
| A coordinator's peak MiB | 930; 876; 926 | **1,107; 1,132; 1,125** | |
| CPU that the host withheld, % | 0.2; 3.9; 0.3 | 0.4; 2.3; 0.6 | |
| The latest 1% of the workers' timers, ms | 26; 35; 36 | 15; 21; 17 | |

The service now keeps up. Its rate is over 15 because it works off the jobs of the cold start, so that figure is not its capacity, which we did not measure. The lab called the rig short of CPU in all three runs of 507f417b, and in the second of d3162b20.

These are the phases of d3162b20's third run, which has the middle median, in ms.

| phase | barriers | limit | half finished | 90% | the last | the last, in the other two runs | the last, in the slowest 1% of jobs | one request: median; 99% |
|---|---:|---:|---:|---:|---:|---|---:|---|
| Before the first request | | 0 | | | 641 | 573; 739 | 597 | |
| wires | 1 | 952 | 686 | 1,147 | **1,629** | 1,676; 1,657 | 1,956 | 500; 1,776 |
| lanes | 2 | 118 | 201 | 290 | 419 | 400; 430 | 955 | 96; 255 |
| helper | 1 | 41 | 80 | 111 | 153 | 147; 150 | 216 | 63; 202 |
| rounds | 5 | 153 | 315 | 435 | 584 | 573; 605 | 745 | 44; 191 |
| table | 1 | 20 | 49 | 70 | 93 | 93; 97 | 110 | 27; 181 |
| fold | 1 | 24 | 52 | 74 | 99 | 98; 102 | 131 | 31; 184 |
| open | 1 | 253 | 358 | 595 | **796** | 786; 806 | 1,000 | 331; 899 |
| Between barriers | | 0 | | | 593 | 447; 662 | 662 | 45; 181 |
| After the last reply | | 0 | | | 529 | 421; 594 | **1,797** | |
| **All** | 12 | **1,561** | 3,503 | 4,484 | **5,538** | 5,215; 5,844 | 8,169 | |

A job takes 3.5 times the limit, where the aim is twice. The long tail, from 90% to the last, is 1.1 s of 5.5.

| up to the 90%, a job's workers were | 507f417b, first run | d3162b20, three runs |
|---|---:|---:|
| waiting for other workers | 17% | **30 to 31%** |
| computing | 11% | 25 to 26% |
| waiting for the leader and the stores, between barriers | **58%** | 14 to 19% |
| sending: the round trip | 7% | 12 to 14% |
| waiting behind their other requests | 3% | 7 to 8% |
| waiting to be asked | 3% | 6 to 7% |

| why the last reply was later than the median one | 507f417b, first run | d3162b20, three runs |
|---|---:|---:|
| It waited behind its worker's other requests | 44% | **69 to 74%** |
| It was asked for late | 24% | 18 to 21% |
| Its worker was further away | 23% | at most 1% |
| More computing | 6% | 5 to 7% |
| A straggler's own reply | 2% | 1 to 2% |

Some thread waited for the stores' disk 10 to 11% of the time. Garage's nodes wrote 84 to 97 MB for a job's 5.

### A job's cost in one cell

Each run above was followed by one without faults. All 120 proofs of each verified, the host withheld at most 0.1%, and the rig had CPU to spare. Both commits kept up.

```
shardproof-lab taped --jobs 120 --rate 3.9 --cpus 0-15:16-23:24-31 --binaries DIR
```

| at 3.9 a second: each run, in order | 507f417b | d3162b20 | aim |
|---|---|---|---:|
| A job's CPU in coordinators and stores, ms | 1,791; 1,907; 1,823 | **1,367; 1,340; 1,454** | half |
| In coordinators | 944; 1,014; 959 | 809; 801; 864 | |
| In Garage | 636; 673; 652 | 361; 345; 377 | |
| In etcd | 211; 220; 212 | 197; 194; 213 | |
| The core thread, ms | 70; 81; 70 | 46; 45; 51 | |
| PUTs a job | 36.1; 35.9; 36.1 | **17.7** in each | 7 |
| All requests to the bucket | 63.1; 62.8; 63.5 | **34.1; 34.1; 34.2** | 14 |
| Between barriers: the median, ms | 28; 33; 30 | 9.7; 9.1; 10.5 | |
| From due to fetched: the median, s | 2.89; 3.13; 2.72 | 2.63; 2.81; 2.55 | |
| The slowest | 3.42; 4.27; 3.37 | 3.80; 4.04; 4.04 | |
| The slowest of the first ten seconds | 5.0; 6.0; 4.5 | 5.9; 6.2; 5.4 | |
| A coordinator's peak MiB | 488; 518; 471 | **679; 698; 751** | |

The CPU fell to 0.75 of what it was, which misses the aim, as do both counts. The median's gain is within 507f417b's range.

### What got worse

- A coordinator's peak memory is a fifth higher at 15 a second, and two fifths at 3.9. [The allocator](allocator.md#jemalloc-for-small-blocks) alone had cost 30 to 46% under overload.
- At 3.9 a second, the slowest job was slower in two of three pairs, and the slowest cold one in all three.
- Before its load, each run proves one job alone, the second on a cold fleet. That took 3.0 to 3.5 s in the six runs of 507f417b, and **2.9 to 4.3 s** in those of d3162b20, with medians of 3.1 and 3.8. With `--mark-lag 0` it took 2.6 to 3.3 s. These are single jobs, and we have not traced the difference.

### What now stands in the way

A job is 4.0 s over the limit.

1. **The barriers themselves are 2.2 s over,** of which `wires` has 0.7 and `open` 0.5. Seven tenths of a last reply's delay is its worker's queue, though the load needs only two fifths of the fleet. So the next change is to where requests are placed, and in what order a worker takes them.
2. **Before the first request and after the last reply, a job spends 1.2 s.** The limit counts both as free. The upload and the proof still wait for the bucket, and a job still makes 18.5 PUTs. One object for a batch's slices, and no search of the archive for a new statement, are not built. We did not split either wait further.
3. **Between barriers it spends 0.6 s.** The median wait is 35 to 51 ms, and misses its aim of 15. It is 10 ms at 3.9 a second, so the rest comes with load. We did not measure how much is etcd, and how much the leader.
4. **CPU will bound the rate.** At 15 a second, the coordinators use 12 of their 16 cores, and the stores 6 of their 8. By that count both are full at about 20 a second, and the workers at 38. The core threads are only 7% of the coordinators' CPU, so the rest needs a new profile.

[The barrier's change by itself](barrier-waits-for-etcd.md#what-it-gains) is nearly all of the gain in rate and waits.

## Through the outages

0db82e59 has [one pack](one-pack.md), [keys for a cold fleet](cold-fleet.md), [a cheaper late leader](late-leader.md) and [the new rule for making way](making-way.md). It ran in turn with 85404b6c, which has none of them, on 32 cores of an AMD EPYC.
Both ran under 0db82e59's lab, so with its workers and its client: only the coordinators differ. In each run of 80 s a leader is killed, then etcd's leader and its Garage node, and then a leader is held to half of its CPU. All 1,200 proofs of each verified, and blame was exact.

```
shardproof-lab taped --scenario market --outages target --jobs 1200 --cells 3 --cpus 0-13:14-21:22-31 --binaries DIR
```

| three cells: each run, in order | 85404b6c | 0db82e59 |
|---|---|---|
| All jobs, the cold ones too: 99% within, s | 15.4; 20.5; 12.7 | **8.3; 8.1; 8.9** |
| The slowest | 19.7; 24.3; 14.8 | 9.4; 9.9; 11.5 |
| Over 10 s, of 1,200 | 158; 236; 50 | 0; 0; 4 |
| The slowest of the first ten seconds | 19.7; 24.3; 14.8 | 9.4; 9.9; 8.4 |
| The median after those | 6.0; 6.8; 5.0 | 4.5; 4.3; 4.6 |
| One job alone | 3.2; 3.6; 3.6 | 3.1; 2.8; 3.7 |
| Between barriers: the median, ms | 56; 70; 36 | 28; 25; 36 |
| A job's CPU in coordinators, ms | 755; 739; 729 | 674; 679; 698 |
| In Garage | 276; 269; 257 | 209; 210; 217 |
| In etcd | 75; 65; 79 | **86; 88; 83** |
| A coordinator's peak MiB | 1,815; 1,946; 1,556 | 1,311; 1,168; 1,518 |
| CPU that the host withheld, % | 2.7; 2.2; 0.7 | 2.7; 1.0; 2.2 |

The changes were timed only together. Much of the gain is the cold start's: 85404b6c still had that backlog when its leader was killed. A job now spends 1.4 s in `wires`, 0.8 in `open`, 1.1 in the other ten barriers, 0.5 between barriers, and 0.9 before and after them.

**One cell collapsed in two runs of three.** Each of 0db82e59's runs was followed by one with `--cells 1`. The first two were stopped after 230 s, with jobs taking 130 s and uploads refused for a busy bucket. The third ended, with a median of 6.8 s, 99% within 20.2 s, and 247 jobs late, most of them while its leader was held back.
The scheduler's model [had stopped collapsing](late-leader.md), so the cause lies in what that leaves out. We kept no logs, and did not trace it. The first suspect is that a run older than five seconds stores its replies, so that lateness loads the bucket, and a strained bucket holds runs back.

## One cell without outages

1520a70a ran in turn with 0e67fd47, which has [ten barriers](workers-cpu.md), [placement for a full fleet](full-fleet.md) and [fewer listings](archive-without-pages.md). Each had its own lab and tape, on 32 cores of an AMD EPYC without IFMA. Every proof verified, and blame was exact. The changes were timed only together.

```
shardproof-lab taped --jobs 300 --settle-s 5 --cpus 0-15:16-23:24-31 --scenario market
shardproof-lab taped --kind random --gates 2^10 --witnesses 1 --chunk-size 128 --workers 48 --rate 30 --jobs 450 \
    --batch-core-s 0.05 --slicing-ms 10 --settle-s 3 --cpus 0-5:6-11:12-31
```

| each run, in order | full size: 1520a70a | 0e67fd47 | small: 1520a70a | 0e67fd47 |
|---|---|---|---|---|
| All jobs: the median, s | 4.5; 5.6; 4.7 | 3.6; 5.1; 3.8 | 0.33; 0.35; 0.31 | 0.30; 0.35; 0.34 |
| 99% within | 8.2; 11.2; 7.7 | 6.1; 7.9; 5.8 | 0.42; 0.48; 0.37 | 0.39; 0.55; 0.45 |
| The slowest | 9.1; 12.1; 8.2 | 7.4; 8.4; 6.4 | 0.46; 0.53; 0.39 | 0.40; 0.59; 0.54 |
| Between barriers: the median, ms | 32; 47; 32 | 26; 72; 30 | 8.7; 10.3; 7.9 | 8.3; 10.2; 10.0 |
| A job's CPU in coordinators, ms | 714; 725; 699 | 654; 744; 654 | 51; 54; 46 | 45; 53; 49 |
| In Garage | 247; 271; 251 | 236; 259; 241 | 53; 63; 52 | 54; 50; 58 |
| In etcd | 77; 72; 75 | 77; 87; 75 | 44; 45; 42 | 43; 45; 44 |
| PUTs a job | 12.0; 12.0; 11.9 | 12.4; 11.7; 11.9 | 6.6; 6.5; 6.7 | 7.1; 6.3; 6.6 |
| All requests to the bucket | 24.2; 25.7; 23.7 | 21.9; 20.8; 21.0 | 14.8; 14.8; 15.0 | 12.6; 12.2; 11.9 |
| A coordinator's peak MiB | 1,554; 1,648; 1,617 | 1,609; **2,058**; 1,706 | 128; 123; 117 | 123; 130; 117 |
| CPU that the host withheld, % | 0.8; 2.0; 0.5 | 0.0; **8.9**; 0.3 | 0 | 0 |

The lab called the rig short of CPU in 0e67fd47's second full-size run. By the medians a full-size job takes a fifth less time and 7% less CPU. Both sizes make about three requests fewer, and small batches gain nothing else.
**Three aims are missed:** 7 PUTs, 14 requests, and 15 ms between barriers. 507f417b was not run again, since its workers' protocol differs.

## With lighter stores and a shorter takeover

97384387 ran in turn with fb91124a, which has [lighter stores](lighter-stores.md) and [a shorter takeover](takeover-pause.md). Each had its own lab, tape and Garage, on 32 cores of an AMD Zen 3 without IFMA. All 900 proofs of every run verified, and blame was exact. A batch costs the workers the same on both sides, so the quicker prover does not show.

```
T="shardproof-lab taped --scenario market --jobs 900 --cpus 0-13:14-21:22-31"
$T --outages target --batch-core-s 26 --cells 3    # and --cells 1
$T --rate 30 --batch-core-s 20 --settle-s 5 --cells 3    # the workers would be 60% busy
```

| each run, in order | three cells: 97384387 | fb91124a | one cell: fb91124a | 30 a second: 97384387 | fb91124a |
|---|---|---|---|---|---|
| Proofs a second | 15.6; 15.7; 15.7 | 15.4; 15.8; 15.7 | 15.4 | **18.7** | **19.1** |
| All jobs: the median, s | 3.66; 3.91; 3.94 | 3.41; 3.53; 4.24 | 4.59 | 12.5 | 13.0 |
| 99% within | 6.1; 6.7; 6.5 | 5.8; 6.1; 7.5 | 7.4 | 22.1 | 20.3 |
| The slowest | 7.1; 8.0; 7.4 | 6.6; 6.8; 8.8 | 8.2 | 26.5 | 21.3 |
| Over 10 s | 0 | 0 | 0 | 577 | 559 |
| No proof after the leader's kill, s | 0.79; 0.91; 1.02 | 0.71; 0.78; 1.01 | 1.10 | | |
| Between barriers: the median, ms | 20; 21; 26 | 17; 17; 36 | 32 | 218 | 223 |
| 99% | 165; 191; 176 | 339; 89; 578 | 862 | 3,695 | 3,153 |
| A job's CPU in coordinators, ms | 622; 625; 651 | 582; 579; 650 | 569 | 609 | 558 |
| In Garage | 219; 209; 211 | **158; 169; 178** | 155 | 230 | 168 |
| In etcd | 87; 87; 90 | 89; 91; 91 | 54 | 61 | 52 |
| The core threads, ms | 39; 41; 46 | 38; 40; 51 | 41 | 77 | 59 |
| PUTs a job | 13.9; 13.9; 13.7 | 13.9; 13.8; 13.5 | 12.4 | 11.9 | 12.1 |
| All requests to the bucket | 28.6; 28.2; 26.0 | 26.3; 26.3; 25.5 | 22.1 | 20.7 | 20.5 |
| A coordinator's peak MiB | 1,209; 1,281; 1,274 | 1,125; 1,192; 1,433 | 1,806 | 2,328 | 1,962 |
| CPU that the host withheld, % | 0.1; 0.5; 1.3 | 0.1; 0.1; **6.6** | 0.2 | 0.3 | 0.7 |

Garage's CPU fell by a fifth. Two of the three new runs were quicker than every old one, and the one that its host starved was slower. The lab called the rig short of CPU in that run, and in both at 30 a second.

The last three columns are **single runs**, made after the others. One cell met the target's times, where [earlier runs](one-cell-collapse.md#on-a-quiet-machine) of 80 s on another machine had 99% within 15 to 22 s. 97384387 was not run with one cell, so we do not know which change did that.
**Neither commit keeps up with 30 a second.** The coordinators alone would need 17 cores, and had 14. They used about 11 of those, so something else held them first, which we did not trace.

## What small changes gain

[Another allocator](allocator.md#jemalloc-for-small-blocks) halves the core thread's time, and is in. These are not.

| change | gain by itself | why it was left out |
|---|---|---|
| A budget for pricing hedges: 1,000 a second on a shared fleet, with late requests first | Planning took 20.7 ms a job for 21.8 in one cell. In three it took 30.4 for 26.2, with 18% of the CPU withheld. | No gain beyond noise. A prototype had saved 56 ms under a worse overload, which these runs, with nine hedges a job, did not reach. It is in the history, as "Give the pricing of hedges a budget", and passed the scheduler's tests and its model. Try it when planning grows with lateness. |
| No second blinding of a signature | At most 0.6% of the coordinators' CPU | The library blinds again after each signature, against timing attacks. Going without takes `unsafe` calls, with the key that signs pay. |
| The mark's token made once | At most 0.6% | A cache, for less than the noise. |
| Grants once for a chunk | 0.06% in the function itself, and some of the time in B-trees | Likewise. |
| A verified proof served from memory | Not measured. A prototype's profile had 6 ms a job. | Not built. |

The shares are from one flat profile of 507f417b, with batches of 2^21 gates on a crowded machine. In it, reading the clock took 7%, probably in the thread that spins to learn whether a leader is starved.

## The rows of the table

It prints a table from the workers' traces. Times are means over the jobs that had no failed attempt, and were due after `--settle-s`.

| row or column | what it is |
|---|---|
| `before`, `after` | From due until a worker has the first request, and from the last reply until the proof is fetched. |
| a step, such as `wires` | The sum of its barriers, each from its first request. `wires` begins during the upload. |
| `between` | From each barrier's last reply until the next one's first request reaches a worker. |
| `limit` | For each barrier, its longest chunk and the shortest round trip. `wires` also has the slicing. Coordinators and stores count as free. |
| `half`, `90%`, `last` | Until so many of the chunks were answered. |
| `slowest 1%` | `last`, in the slowest 1% of those jobs. |
| `up to the 90%` | What the first 90% of each barrier's workers spent that time on, and the time between barriers. |
| `why last` | What the last reply of each barrier spent more time on than the median one. |

CPU, requests and megabytes are for one job. `core` is the wall time of the leaders' core threads. The rig is `SHORT OF CPU` if over 1% of its workers' or tenants' timers ran 25 ms late, if the host withheld 2% of the CPU, or if under 5% was idle. The times are then not the service's alone.
