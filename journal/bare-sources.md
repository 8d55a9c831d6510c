# Orders name only what a worker lacks

**Problem.** On [separate machines](the-target.md) a request cost the core thread 0.14 to 0.6 ms, against 0.03 ms with tiny chunks on one machine. The whole leader took 0.8 core-seconds a job.

We guessed that something grew with the live runs. The profile shows no such loop. **What differed was stacking.** A tiny chunk has two or three inputs. A chunk of 16 witnesses has 17 at a light step and 33 at a heavy one, and the leader paid for each input of each request.
Busy time is wall time, so crowded hosts and waits for the allocator's locks count too.

## The profile

This is 9e9e329c, in one cell of 208 workers on separate machines, at 3.9 jobs a second. `perf` took 11,565 stacks of the leader, and 1,135 of them were the core's. Each share is the most that its change can gain by itself.

| what | of the leader | of the core | change |
|---|---:|---:|---|
| Making each order's message, mostly presigning URLs | 18% | | Bare sources (3c4ecb9b, 3fc6d5c0) |
| Formatting each input's key in the store | 2% | 19% | The same |
| Pricing hedges, which looks up each key in each candidate's B-tree | 2% | 20% | A hash set (9deaf9da) |
| Making requests, with the query encoded again for each chunk | 0.6% | 6% | It is encoded once a barrier (1ffe3011) |
| Encoding each request once more for its digest, in the gateway | 1.4% | | The message's bytes are hashed (1ffe3011) |
| Decoding openings to check their shape | 0.4% | 4% | Scalars are only compared with the modulus (1ffe3011) |
| MSMs, as at the end of an opening | 18% | | None |
| Checking replies' signatures, and signing notes | 6% | | None |
| Rayon's idle threads, which spin | 5% | | None |

Across those rows, glibc's allocator was 26% of the leader. Half of that was spent on the locks of its four heaps, and two fifths of it under the first row.

**The roofline,** by estimate. For a request the core must hash about 3 KB, scan and store the reply, miss the cache in some twenty lookups, and wake one task: about 0.015 ms. For a job the leader must do the MSMs and signatures above, which is 0.2 core-seconds, and then the sockets' work.

## Bare sources

The scheduler says whether a worker has just answered for the chunk, and whether it lists the step's keys. The core leaves such inputs without a key in the store, and the gateway signs nothing for them. The wire's format is unchanged.
The gateway still renews their grants, so a worker that has lost one fetches it from the leader. After it hands a request back for want of an input, its orders in that run are whole until it answers again.

We rejected caching each URL in its session. A URL allows only four reads, and the cache would have saved neither the formatting nor the bytes.

## mimalloc for small blocks lost

[mimalloc for everything](allocator.md) had raised every peak. f8c53c1c gives it only a coordinator's small blocks. With a limit of 8 KB, glibc's share of the leader fell to 2%, but the memory did not hold:

| the coordinator's peak on 32 cores, MiB | 9e9e329c | mimalloc | without huge pages |
|---|---:|---:|---:|
| 240 starved workers, 11 tenants | 234 | 700 | 380 |
| 48 workers, no hedging | 89 | | 183 |

So it was removed. That commit has a limit of 1 KB, which we did not measure. Try it if a new profile still shows the allocator's locks.

## What was measured

Little, since the machine's load was over 130. In one pair of runs of 20 jobs of 42 stacked chunks, without hedging, the leader's CPU went from 0.42 to 0.33 s a job, and the core's wall time from 0.32 to 0.20 ms a request. The second run had mimalloc, and lacked 3fc6d5c0.
With hedging, half of the starved workers' requests were hedges to cold workers. A request then took the leader 1.21 ms before, and 0.94 after.

The profile's cell then ran b4f68905, with other changes, on more crowded hosts:

| chunks | cores stolen from the leader | requests a second | core, ms a request | planning; calls; tasks | steps over 50 ms, in 10 s |
|---:|---:|---:|---:|---|---:|
| 39 | 0.2 to 0.5 | 2,000 | 0.15 to 0.21 | 48%; 28%; 20% | 0 or 1 |
| 153 | 0.1 | 6,300 | 0.14 | 33%; 37%; 28% | 13 to 25 |
| 153 | 2.8 | 3,500 | 0.26 | 31%; 39%; 28% | about 80 |

With 39 chunks 9e9e329c had taken 0.14 to 0.2 ms on quiet hosts, so **these runs show no gain on the core.** Handing work to other threads is 1 to 4% of its time, so waking them is not the cause. Nobody took a profile.

**The aims are missed:** 0.06 ms a request, no step over 50 ms, and five jobs of 156 chunks a second. `shardproof_core_part_seconds_total` and `shardproof_core_long_steps_total` now give both. This command has the shape, on a quiet machine:

```
shardproof-lab bench --kind poseidon --gates 2^21 --witnesses 16 --scheme powers --chunk-size 512 --scenario market \
    --tenants 11 --zipf 0.5 --workers 240 --hive 30 --network loopback --link-delay-ms 400 --coordinators 3 --rate 2 --jobs 100
```
