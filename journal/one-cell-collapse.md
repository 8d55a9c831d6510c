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
