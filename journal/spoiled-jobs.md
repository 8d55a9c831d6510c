# Where a spoiled job's time goes

In [the quarter of the target](the-target.md#a-quarter), the median batch took 6.1 s, and the 13 that a liar spoiled took 12.1 s. They are the 99th percentile. This page found where that goes. [Early blame](early-blame.md) later cut it for lies outside commitments.

## What the leaders' logs show

We had expected blame: fetching keys, replaying and filing evidence. It is a small part.

| | cases | seconds |
|---|---:|---|
| From a failed proof to its verdict | 7 | 0.31 to 0.59 |
| From there to the proof, after a false opening | 2 | 0.15 and 0.43 |
| The same after any other lie | 5 | 2.1 to 5.5 |
| An attempt went on, though another job had convicted its liar | 7 | 0.3 twice, and 2.7 to 4.0 |

So a spoiled job is simply proved twice, but for its upload and most of its wires. Every barrier after a lie has new challenges. The second attempt already goes first, since it keeps the job's turn.
One liar spoiled five jobs of one cell at once, and those were five of the seven slowest.

## Options

| | |
|---|---|
| Keep bases on each leader's disk, as shards are | Not built. It can save only a part of 0.3 to 0.6 s, and each coordinator would download 1.9 GB from stores that keys already fill. |
| Replay the convict's few other chunks on the leader | Built for late lies in c154aa14, and removed. See below. |
| Rewind every run at once when a worker is convicted | Not built. It would have saved about 3 s in five of the 14 attempts, and their jobs would mostly still have taken over 10 s. |
| Check each chunk's sum-check at each barrier | Built later, for the sum. It would save the opening, about 1 s, and more for garbage. A liar who lies in a commitment passes it. |

**The last two trade a promise.** A second liar in a spoiled attempt is always convicted, because each chunk's opening is checked. An attempt that is abandoned has no openings, so only a replay of every chunk would find that liar.
To keep the promise, the spoiled attempt must finish beside the new one. A run and its journal hold one attempt at a time, so that is a redesign.

For the replay, this is the mean time of the spoiled jobs in `simulate-fleet --workers 42 --chunks 39 --log-chunk 16 --upload-ms 1000 --scenario cheater --lie LIE`, over seeds 0 to 2. A clean job takes 2.36 s.

| who redoes the convict's other chunks | `wires` | `garbage` | `other-witness` | `helper` | `rounds` | `table` |
|---|---:|---:|---:|---:|---:|---:|
| **The fleet** | 3.73 | 3.75 | 3.75 | 3.65 | 3.78 | 3.76 |
| The leader | 3.78 | 3.82 | 3.89 | 3.62 | 3.64 | 3.36 |

It gains only after a late lie, and the slowest job took 4.9 s either way. The leader would replay up to four chunks where a test holds it to one.
