# The archive has no pages

## The problem

The aims were 7 PUTs and 14 requests for a full-size job, and 64 ms of CPU for a small one. These are 1520a70a's requests for a full-size job, by folder. They are of 15 s of [taped workers](taped-load.md) at 5 a second in the `market` scenario, on a busy machine.

| cause | PUTs | GETs | LISTs | DELETEs | KB written |
|---|---:|---:|---:|---:|---:|
| Its pack and manifest, and collecting them | 2.9 | | 1.1 | 1.0 | 4,459 |
| Its proof | 2.0 | | 1.0 | | 24 |
| The archive: its job, statement and receipt | 5.5 | 6.2 | 0.4 | | 6 |
| Marks, of which there are about 16 a second | 3.2 | | 3.9 | 0.1 | 273 |
| Bodies, with a median job of 5 s | 0.8 | 0.5 | 0.1 | | 266 |
| Bodies, in another run with a median of 15 s | 9.1 | 0.3 | 0.9 | 0.8 | 3,068 |
| Evidence, keys and probes | 0.1 | 2.2 | 0.3 | | 278 |

So the archive has over a third of the requests, and a thousandth of the bytes. Its GETs find nothing, and on Garage each then takes three more requests, to ask every node.

## The options

| option | result |
|---|---|
| **List the end of each folder once a term.** | Chosen. The GETs only kept a record from replacing another history's, and all those are older than the term. A record beyond the listed end is written at once. No format changes. |
| Put jobs and receipts in [the filter of statements](statement-filter.md). | It would list all of a long history, and fill three times as fast. Not built. |
| Pages of 16 jobs or receipts, named by their first number. | Measured as an upper bound, below. A deletion that ends within a page must write the rest out singly, a rewind leaves parts of pages, and one loss takes 16 records. Backups, restores and notes of losses all go by a record's own key. Not built. |
| Pages of receipts alone, which are never deleted. | Half of that gain, for a second way to find a record. Not built. |
| Pages of statements. | They are found by their digests, so they would need an index, and compaction. Not built. |

Small batches had 2^10 gates in eight chunks, at 25 a second from 32 tenants. The three runs were side by side, once, at a load of 150. The stores stalled and all three fell a minute behind, so only the counts and the CPU mean anything.

| a small job | PUTs | all requests | Garage, ms | coordinators | etcd | all |
|---|---:|---:|---:|---:|---:|---:|
| 1520a70a | 6.8 | 16.1 | 59 | 71 | 35 | 165 |
| **With listed ends,** [fewer bodies](bodies-only-in-doubt.md#old-runs) and no refusal | 5.1 | 11.5 | 47 | 65 | 31 | 143 |
| That, with 15 of 16 jobs and receipts never written | 2.3 | 10.3 | 39 | 61 | 30 | 130 |

Pages would save at most 13 ms: a tenth of a small job, and a hundredth of a full-size one. That job would still make about 8 PUTs, and a small one would still cost twice its aim. So both aims are missed with pages or without, and we did not change the format for them.
They would matter on a hosted bucket with very many tiny batches, where four PUTs cost two thousandths of a cent.

## What it costs

A bucket that leaves a record out of its listing can have another history's record replaced, where a GET might have found it. Such a bucket is outside the fault model.

## What else was tried

A tenth of Garage's CPU is the kernel clearing pages. We guessed that glibc mapped each block anew, and let it keep buffers of up to 4 MiB. The share was 9.5% against 9.7%, and a node's peak memory rose from 35 to 99 MiB. So the setting stays.
