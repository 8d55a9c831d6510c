# When the bucket is the bottleneck

**The problem.** [On two stores](the-target.md#the-third-question), 15 batches a second gave 4.9 proofs. The first remedy had met only a model.
In that run one cell's workers fetched 20 GB of keys, beside 1 GB of uploads. Garage's nodes sent up to 300 MB/s each, and their messages to each other timed out.

## On one machine

`scripts/overload-store` runs real processes in a network namespace. It narrows a link that carries all that Garage sends, or holds Garage to a share of one core.

| case | options |
|---|---|
| slices | `--mbit 60 --gates 2^14 --chunk-size 2048 --workers 8 --tenants 16` |
| keys | `--mbit 40 --kind rollup --gates 2^16 --chunk-size 8192 --workers 64 --hive 16 --tenants 16 --circuits 4 --size-ratio 1` |
| CPU | `--cores 0.3 --gates 2^11 --chunk-size 128 --workers 8 --tenants 16` |

These are single runs of 9e9e329c on a busy machine. Rates leave out the first ten seconds.

| case | proofs a second, with eight in flight | with four times that offered | proofs in each ten seconds of that |
|---|---:|---:|---|
| slices | 2.4 | 1.9 | 2, 16, 15, 22, 21, 20 |
| keys | 2.7 | 2.4 | 0, 1, 8, 33, 29, 47 |
| CPU | 2.4 | 4.0 | 31, 53, 33, 39, 38, 37 |

So a lack of CPU did no harm, since more work shares more marks and transactions. A narrow link did. Uploads took it for jobs that then only waited.
With keys, the signs were those of the real run: 256 runs were let in, 400 MB of keys were awaited, and Garage lost its quorum.

## The change

Every barrier waits for a mark, so that wait is the signal, on any store. [The manual](../docs/scheduling.md#a-strained-bucket) has the four limits that it sets.
The wait is compared with the term's quickest mark, so a distant bucket is not strained. One stall is not enough either.

A batch waits before it is opened, and before its body is read. It then holds almost no memory, and its client has not begun to slice.

`marks/overload.rs` in the lab offers four times what a bucket takes, in virtual time. At most 120 proofs can come.

| | proofs |
|---|---:|
| Limits on runs, uploads and keys, with no window for packs | 45 |
| Those, and a window that narrows under strain | 111 |

On real processes, 9e9e329c and this change ran side by side, once, at a load of 150 to 240 on 32 cores. The later build also has [fewer PUTs](fewer-puts.md). We have no run on a quiet machine.

| proofs a second | offered | before | after |
|---|---:|---:|---:|
| slices, `--capacity 3.5` | 3.5 | 2.7 | 2.7 |
| | 7 | 1.8 | **3.4** |
| | 14 | 2.0 | **3.5** |
| keys, `--capacity 2.7` | 2.7 | 1.9 | 1.4 |
| | 5.4 | 2.8 | 2.8 |
| | 10.8 | 1.7 | 2.1 |

An earlier run of the later build gave 2.5 for slices with 9.6 offered, and 2.4 for keys with 10.8.
**The case of keys is not mended, and the script fails on it.** A tenth to a third fewer were fetched, but they still filled the link. All 64 workers had about one core between them.

We did not measure the other three limits apart. At first the budget for keys returned in 6 s, and one run then had ten seconds with no proof. It now takes 30 s.

The smaller budget also met [a change to the backstop](../docs/scheduling.md#the-backstop), which no longer counts budgets. Requests then waited for the few holders, and were copied: the scheduler's test had 21 downloads at once, against 8 with no strain.
So allowances are now stretched while that budget is spent, and it has at most four, with no loss of time. The runs above came before this. Withholding young requests' copies passed too, but broke the rule that the simulator checks.

| not built | why |
|---|---|
| Hold back a later batch's packs, and refuse nothing | Those packs hold their tenant's memory, which an earlier batch may need. |
| Garage paces workers' downloads by its round trip to its peers | Workers would then ask the leader, and fill its link instead. |
| A shorter fixed limit for a pack's write | A distant bucket would get only two writes at a time. |

Keys have since been [taken off a strained bucket](one-brake-for-keys.md), and the smaller budget and the stretch are gone. So are [the limits on runs and uploads](bugs/brakes-that-weaken-promises.md#queue_full-means-too-many-unfinished-batches-or-uploads).

## Every case, on 0ea461ea

The script passes in each, unchanged. These are single runs, at a load of 30 to 100 on 32 cores.

| proofs a second | eight in flight | that offered | twice that | four times |
|---|---:|---:|---:|---:|
| slices | 3.7 | 3.3 | 3.8 | 3.8 |
| keys | 4.9 | 4.6 | 7.9 | 7.8 |
| CPU | 4.9 | 4.5 | 7.5 | 7.0 |
| `--cores 0.25` | 3.0 | 2.7 | 4.5 | 4.3 |
| slices, with `--coordinator-flags '--cells 3'` | 3.7 | 3.2 | 3.7 | 3.6 |

The last row asks whether cells that share a store collapse, as on two stores. Three cells kept the rate of one, so we built no shared signal of strain. That is with eight workers, and not 1,000.

## The rule today

The bucket is strained while its marks take 0.3 s longer than four of its quickest. Packs of slices are then written as few as two at a time, and keys get no URLs. Both limits ease within 30 s.
