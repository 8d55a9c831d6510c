# What a job costs the stores, and what is left to take off

**The problem.** At the target's rate the stores' machines [would need about 4.3 cores of 4](the-target.md#the-eleventh-question). Garage has the most, and the network's tunnels a quarter. No stored format could change.

**All figures are from one machine of 32 cores at a load of 130 to 250.** So variants ran side by side, and only their ratios and the counts mean anything. Garage's are of three nodes with fsync, under a script that made a full-size job's requests: a pack of 4.4 MB, two manifests, two proofs, three marks, six archived records, and their listings and deletions.

## Garage

| where its CPU goes | share |
|---|---:|
| Rows: their transactions and syncs | 16% |
| The cipher between nodes | 14% |
| Blocks' files: folders, writes and syncs | 17% |
| Waking threads | 7% |
| MD5 and SHA-256 of a body; BLAKE2 of a block | 5%; 2% |
| Deleting blocks, once that has begun | 2% |

The rest is spread over some 30 requests and the messages that they cause. Nothing there is large.

| a job, in runs of 14, 14, 14 and 75 s | CPU, ms | packets between nodes |
|---|---|---|
| Before | 222; 220; 254; 267 | 1,279; 1,201; 1,073; 1,259 |
| **Buffered sockets** | 207; 201; 235; 253 | **476; 454; 443; 496** |
| That, with the three small changes below | 207; 200; 229; 247 | 478; 463; 431; 497 |

- **Buffered sockets.** The cipher works in boxes of 4 KiB. Each was written by itself, with no delay, and read in two calls. A node now flushes only when it has nothing more to send. The bytes on the wire are the same, so nodes can be upgraded one by one. A tunnel should gain by the packets, which we could not measure here.
- **Three small changes gain 0 to 3% together,** and were not timed apart. Merkle trees take up to 256 rows after a second's rest, and write a shared node once. A listing first looks at 8 rows, and then at 64. A block's pages leave the cache once they are synced: clearing fresh ones was 9% of a profile. In the long run the kernel counted 50 MB a job as written, for 41, and in the short ones no more. We did not trace that.

A dead node [also stopped all deletion](bugs/garage-keeps-blocks-while-a-node-is-away.md).

**A wrong guess.** We expected a tenth from the Merkle trees, since decoding and allocating had that much of a flat profile. They are spread over every request.

| left out | gain | why |
|---|---|---|
| glibc keeps buffers of up to 2 MiB, and 8 MiB at the end of each heap | 8 to 9%, in three runs | A node's memory crept from 30 to 42 MiB in 200 s, which is [what the soak once failed on](soak.md). [The earlier try](archive-without-pages.md#what-else-was-tried) gained nothing. |
| Only the 8 MiB | 4%, in one run | Likewise higher, at 37 MiB for 24. |
| Blocks of 4 MiB | Three blocks fewer of twelve | Not run again: [it gained nothing before](stores.md), and a slice's read hashes its whole block. |
| Proofs and manifests inside their rows | Four blocks fewer | Not built. Such bytes have no checksum in Garage. |
| No second message for a block's reference | A sixth of the messages, by count | Not built. It is how a slow third node learns to fetch the block. |
| Unsigned bodies | 1% | Not built. Nothing else checks a PUT on its way. |

## Marks

A busy leader archives at each tick, and each shelf asked for a mark, though nobody waits for a shelf. We let a shelf wait for the next mark that a caller asks for, if one had asked in the last 250 ms.
At 3 small jobs a second with taped workers, in two pairs of runs, a job made 9.2 PUTs for 9.8, and cost Garage 111 and 129 ms for 119 and 135. With full-size jobs and slow marks, it made 13.6 either way, since those marks were spaced already.
**It was taken out again,** and is in the history as "Let the archive share the marks that callers ask for". With it, the timed test of a staircase under failovers had a job of 13.43 s, where the limit is 13.21. We did not trace why.

Marks could be spaced further, but each acknowledgement and each proof waits for one.

## Together

These are single runs, side by side. The first is of 60 full-size jobs with taped workers, at 2.5 a second. The second is of 100 small ones with real workers, at 5 a second. All proofs verified, and no run kept up. "Now" still had the shared marks, which saved the first no PUT, and may have saved the second half of one.

| a job | full size: 97384387 | now | small: 507f417b | now |
|---|---:|---:|---:|---:|
| CPU in Garage, ms | 278 | **230** | 102 | **63** |
| In etcd | 136 | 130 | 63 | 58 |
| In coordinators | 400 | 394 | 124 | 92 |
| PUTs; all requests | 13.6; 25.5 | 13.6; 25.0 | 7.4; 17.5 | 4.8; 10.5 |

**Seven PUTs cannot be had in this format.** A full-size job's pack, manifest, proof and three archived records are eleven before any mark, since all but the pack have two copies.
**Thirty jobs a second were not run,** for want of a quiet machine. At [650 ms a job](where-the-time-goes.md#one-cell-without-outages) they need 19.5 of the coordinators' 24 cores, and more than two of them have. So we expect the coordinators to be the limit before the stores.

## etcd

A small job cost it 75 ms, at 8 a second with taped workers. It was 72 with `GOGC=400`, at twice the memory, and 74 with a second between its backend's commits. That is one run each, through a stall of the disk. Both settings stay.
Each of a job's ten barriers is a commit, and at five jobs a second in a cell few can share one. Waiting for company would come out of the 15 ms between barriers.

## Coordinators

This is a profile of 97384387 with IFMA, at 3 full-size jobs a second with taped workers.

| | share |
|---|---:|
| The final MSMs, their polynomials, verifying, and their threads | about 32% |
| HTTP, gRPC, TLS and their system calls | 16% |
| Allocating, copying and page faults | 13% |
| Tokio, and waking threads | 9% |
| Signatures | 7% |
| Hashing | 3% |

Tables of the fixed bases would save about a quarter of the MSMs' additions, by count, which is under a tenth of the whole. They were not built. Nor was [signing without a second blinding](where-the-time-goes.md#what-small-changes-gain).

## Memory on a small machine

The pools' least sizes add up to 6.1 GiB, and each tenant has 44 MiB of reserves beside them. So a hundred tenants exceed 8 GiB with no share of the machine at all. The known issue's test counts less, since it leaves out two least sizes and four reserves.
Three reserves in place of six would pass that test, and still not fit. What fits takes either a tenant's 4 MiB that wait for nobody, or the room that one tenant must leave for another. Both are promised, so the issue stays open.
