# Why one cell collapsed

**The problem.** One cell of 1,000 [taped workers](taped-load.md) [fell minutes behind in two runs of three](where-the-time-goes.md#through-the-outages), where three cells kept up. The scheduler's model did not show it.

**A wrong guess.** We suspected that old runs store their bodies, which strains the bucket, which holds runs back. Bodies were indeed the most PUTs, at 110 to 200 a second. But the cell worked off such spells.

## The trace

We read the leader's metrics every 4 s, during this command, on a busy machine with 32 cores.

```
shardproof-lab taped --scenario market --outages target --jobs 1200 --cells 1 --cpus 0-13:14-21:22-31
```

| a second | before the second takeover | 14 s after it |
|---|---:|---:|
| Proofs | 11 | 0.7 |
| Requests to the bucket | 370 | **6,900** |
| PUTs among them | 180 | 12 |
| Requests to workers | 6,700 | 725 |
| Copies among them | 140 | 710 |
| Garage's cores, of eight | 3.7 | 6.7 |

The leader logged 79,000 failed reads, all of six packs. No acknowledged batch was missing.

1. Workers get an upload's first steps [from memory](one-pack.md), before its pack is stored. A cell held 256 MiB of packs, stored or not, and dropped the one that was used least lately. That is 57 batches.
2. After a takeover the uploads queue for the bucket. With over 57 of them, a pack was dropped before it was written.
3. Its workers were sent to the bucket, found nothing, and asked the leader. That looks for a missing blob for seconds, and then lists it. The backstop kept giving the 39 requests to more workers.
4. So the bucket was full of hopeless reads. Writes were slow, their window narrowed to two, and more packs were dropped.

Three cells hold three times as much, for a third of the uploads each.

## The options

| option | |
|---|---|
| Hold more. | It only moves the edge. |
| Stop an early run whose pack is dropped, or give it no copies. | A second mechanism, and its answers could not be audited. |
| **Drop no pack until its write has ended.** | Chosen. It takes no more memory, since the write has the same bytes, and they count against their tenant. |

## What it gains

One run each, at load averages of 55 and 90, so the times say little. The second build also had [the record of who has left](takeover-pause.md#what-changed), and its starved leader stayed.

| | before | after |
|---|---|---|
| Proofs | about 600 when we stopped it, after 100 s | all 1,200 within 81 s |
| The most jobs in hand | 250, and it never recovered | 211, and 48 after 21 s more |
| The most requests to the bucket a second | 6,900 | 940 |
| The slowest batch | over 70 s | 21.6 s |

## On a quiet machine

1520a70a ran in turn with 82d380ce, which has the fix, on 32 cores of an AMD EPYC without IFMA. Each had its own lab, and the command above. All 1,200 proofs of every run verified, and blame was exact.
The run of six cells is of the later 0e67fd47, on another such machine, so it compares only roughly.

| each run, in order | 1520a70a, one cell | 82d380ce, one cell | three cells | 0e67fd47, six cells |
|---|---|---|---|---|
| Proofs a second | 14.6; 15.3; 14.4 | 13.5; 14.6; 15.3 | 15.6; 15.5 | 15.5 |
| All jobs: the median, s | 5.7; 6.1; 6.7 | 8.7; 7.0; 5.4 | 4.5; 4.1 | 4.2 |
| 99% within (aim: 10) | 15.7; 32.8; 20.5 | **21.9; 18.8; 15.5** | 8.2; 7.6 | 7.4 |
| The slowest | 19.1; 34.2; 29.4 | 23.6; 20.8; 18.9 | 11.6; 9.6 | 9.1 |
| Over 10 s | 195; 273; 268 | 478; 235; 128 | 6; 0 | 0 |
| Of those, around the starved leader | 164; 226; 180 | 246; 140; 117 | 0; 0 | 0 |
| No proof after the leader's kill, s | 1.9; 2.4; 3.3 | 2.9; 2.3; 2.2 | 0.5; 0.5 | 0.4 |
| Between barriers: the median, ms | 53; 63; 68 | 100; 69; 55 | 26; 24 | 29 |
| A job's CPU in coordinators and stores, ms | 929; 923; 925 | 997; 933; 909 | 1,007; 990 | 1,049 |
| A coordinator's peak MiB | 2,367; 2,735; 2,503 | 2,889; 2,325; 2,223 | 1,341; 1,179 | 1,289 |
| CPU that the host withheld, % | 0.1; 0.1; 0.7 | 1.6; 0.6; 0.1 | 0.5; 0.1 | 0.2 |

**The old commit did not collapse here either, so these runs do not show what the fix gains.** One cell misses the times with both. Most of its late jobs fall around the starved leader, and no log of those six runs has a standby's offer to take over. [The cause was found later](making-way.md#two-more-faults-of-the-rule). Three cells meet the times, and six gain nothing on three coordinators.
