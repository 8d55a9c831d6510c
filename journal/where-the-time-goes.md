# Where the time goes

**These are figures of [taped workers](taped-load.md), and the size used was one machine of 32 cores,** an AMD EPYC without IFMA. The target has over a thousand. Coordinators, etcd and Garage are real, with fsync. [The manual](../docs/benchmark.md#where-the-time-goes) defines each row.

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
