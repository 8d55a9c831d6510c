# One pack for a batch's slices

## The problem

A full-size batch has 624 slices, 4.5 MB in all, and wrote about six packs. A pack was named by its digest, so no worker could have a slice until its pack was closed. And a call is answered only once its slices are durable, so a client's sixteen calls stalled unless packs left every 40 to 120 ms.

## The options

| option | result |
|---|---|
| Wait for the whole batch, and name the pack by its digest. | The first barrier would start half a second later. Not built. |
| Calls answer at once, for no slice, as the prototype did. | A change of leader would cost each open upload all its slices, unless the client kept them and had a second way to send them again. Programs that wait for each name would hang. Not built. |
| **Name the pack first, and let calls take slices while they are under way.** | Chosen. The API is unchanged. |

- A pack has a random name. A chunk gets its place once all its slices have come, and workers get it from memory. The 256 MiB that a cell holds are as before.
- The pack leaves with the last slice, at 8 MiB, 60 ms after a call that waits for it has ended, or after 3 s.
- The client streams a batch through four calls, each for at most 2 s or 4 MiB. A try sends its call's slices again from the start. One call would do on a short link, but TCP's slow start would take about eight round trips for 4.5 MB. That is computed, not measured.
- A new leader knows a pack only by its key, so the pack begins with a hash of its key and the rest. A pack that is named by its digest is read as before. The hash is in front, since a backup copies a pack only up to its last slice.
- Slices count against their tenant's undeleted uploads before a worker gets them. Otherwise the audit of an abandoned upload could store them beyond that limit.

## What it gains

The pack was timed together with [overlapping uploads](uploads-overlap.md), [the filter of statements](statement-filter.md) and proofs from memory, against 85404b6c, three times in turn on 32 EPYC cores. The workers were [taped](taped-load.md), and every proof verified. The counts tell the changes apart, and the times do not. The timed build also lacked one LIST for each proof, [which is back](statement-filter.md#the-proof).

```
shardproof-lab taped --jobs 450 --cpus 0-15:16-23:24-31 --cells 3 --scenario market
```

| at 15 a second: each run, in order | before | after | aim |
|---|---|---|---:|
| PUTs a job | 17.9; 18.4; 18.6 | **13.5; 13.5; 13.4** | 7 |
| GETs | 11.1; 10.4; 10.8 | **6.5; 6.6; 7.0** | |
| All requests | 35.6; 35.8; 36.4 | 26.6; 26.4; 26.7 | 14 |
| A job's CPU in coordinators, ms | 849; 756; 795 | 708; 729; 738 | |
| In Garage | 315; 294; 298 | 253; 258; 260 | |
| In etcd | 106; 105; 108 | 111; 110; 109 | |
| Before the first request, ms | 933; 573; 636 | 418; 488; 443 | |
| After the last reply, ms | 976; 366; 440 | 322; 397; 348 | |
| Until acknowledged: 99%, s | 4.56; 2.02; 2.13 | **1.11; 1.41; 1.26** | |
| From due to fetched: the median, s | 6.92; 4.96; 5.35 | 4.63; 5.14; 4.84 | |
| 99% | 10.48; 6.82; 7.77 | 7.55; 7.50; 7.59 | |
| The slowest of the first ten seconds | 13.2; 12.7; 15.3 | 16.1; 15.4; 12.8 | |
| CPU that the host withheld, % | 6.8; 0.1; 0.4 | 0.5; 2.5; 0.7 | |

So a job's CPU fell by a tenth, and its requests by a quarter. **The gain in a proof's time is within the noise.**

Small batches had 2^10 gates in eight chunks, on 48 workers, with six cores for the coordinators and six for the stores.

| | before | after | aim |
|---|---|---|---:|
| A job's CPU, ms, at 30 a second from 64 uneven tenants | 145; 155; 161 | 145; 141; 140 | 64 |
| Its requests | 19.3; 18.3; 18.7 | 14.9; 15.3; 14.5 | |
| What `--bucket-delay-ms 60` adds to the median, s, at 5 a second from four tenants | 0.39; 0.40; 0.41 | **0.17; 0.17; 0.16** | 0.35 |

The last aim is met, on this model of a hosted bucket. The first is missed: coordinators, etcd and Garage take about a third each, and only Garage's part has fallen much.

## What is left

| a full-size job's requests | | what would remove them |
|---|---:|---|
| Its pack | 1 PUT | |
| Its manifest and its proof, in two copies each | 4 PUTs | The manifest could lie in the pack, but would lose its second copy. |
| The archive: its job and its statement | 4 PUTs, 2 GETs | Pages. They change backup, restore and deletion, and saved Garage 17 ms in the prototype. |
| Marks | about 4 PUTs and 4 LISTs at 2 a second, and fewer at 15 | |
| The bodies of a run that is older than five seconds | up to 10 PUTs | One object for them. On a starved machine they were 8 of a job's 20 PUTs, so lateness still makes work for the bucket. |
| Collecting | a LIST and a DELETE | |

A profile of 85404b6c's coordinators at 2 a second, on a crowded machine of 32 cores with IFMA, is flat.

| | share |
|---|---:|
| The final MSMs and their polynomials | 23% |
| Their threads' waking, copying and allocating | 14% |
| HTTP, gRPC and TLS | 10% |
| The kernel, for the async threads | 10% |
| Signatures | 8% |
| Tokio | 6% |
| The thread that spins to learn whether it is starved | 6% |
| Verifying, and other field arithmetic | 4% |
| Hashing | 3% |

No part of uploading or serving is left that could halve it.

## What failed

Every pack was at first full at 8 MiB. On a busy machine a heavy upload then got no URLs, probably because the larger write was slow and narrowed the window. Only sparse slices now fill 8 MiB.

## What it costs

- A pack that is written again after a failure has another name, so the upload's early steps are paid apart and asked again.
- A call that sends a part of a batch waits 60 ms for other calls. Clients of 507f417b write a pack about that often, where a busy leader had spaced them 120 ms apart.
- A proxy that buffers requests holds slices back for up to 2 s.
