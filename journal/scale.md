# Hundreds of machines

The question: what does a 2^25-gate job cost on separate machines, and does one leader suffice for a
thousand? [performance.md](runs/earlier-figures.md#on-separate-machines) has the hardware and the targets.
Numbers in brackets name records in [results/separate-machines](../results/separate-machines). Each is a single
run of 4 to 32 jobs, and medians of like runs differ by about 0.1 s.

## The wrong guess

We expected the witness's path to be the problem. With derivable values left out, the client is done in
0.5 s, and the very first run took 2.7 s against a target of 10. What the timelines showed instead was a cost
for each **chunk** on the leader. The guess holds only for a plain upload: 11.1 s [13], of which 10 s is 1 GiB on a
link that plain TCP cannot drive faster, with one stream or with four.

## The size of a chunk

| 256 workers, 61f1259 | 2^15 [01] | 2^16 [02] | 2^17 [03] |
|---|---:|---:|---:|
| median, s | 2.68 | 2.29 | 2.20 |
| requests a job, and hedges among them | 11,459; 2,243 | 4,984; 376 | 2,315; 11 |
| the core is busy, s a job | 1.12 | 0.68 | 0.46 |
| between barriers, ms | 552 | 318 | 253 |
| worker CPU a gate, µs | 4.8 | 4.0 | 3.5 |

The default was 2^15, the worst. A fifth of its requests were hedges, with no fault anywhere. We think that replies
were waiting for a busy leader, which the hedges made busier. At 7c7d031, which learns the fleet's noise, 2^16 took
1.84 s with 8 hedges a job and 0.15 s of the core [04]. Large fleets are now cut for about one chunk a worker (7ccaafa).
2^17 was not run again. We chose 2^16 for the runs with faults, as a slow or lost chunk costs half as much.

## The journal is on the critical path

The time between barriers fits 25 ms plus 11 ms for each MB of signed replies. The largest entry was the table:
32 rows of 15 columns for each of 1,024 chunks is 16 MB, and took 203 ms in the job that we looked at.

| 1,024 chunks on 256 workers | between barriers, ms | median, s |
|---|---:|---:|
| the last grid narrowed, to leave exactly 32 rows [01] | 552 | 2.68 (with the hedges above) |
| **the last grid kept wide**, leaving 8 rows (2e4a160) [10] | 403 | 1.87 |
| and each entry written as 8 blobs at once (2608a50) [11] | 419 | 1.82 |

The wide grid costs no barrier, and is kept. At 512 chunks it saves fewer bytes, and made no difference that we can
see (339 ms [04], 355 ms [12]). Writing in pieces assumed that the wait was one request's hashing and syncing. It gained
nothing, and was removed (eeac752). 11 ms a MB is about the speed of the tunnels, so on a better network this term may shrink.

Not tried: journaling only the sum of the answers with each reply's signature. That would remove most
of the bytes, but evidence and blame after a change of leader would then have to recompute every answer.

## Forcing a small job over everybody

Cutting 2^20 gates into 1,024 chunks does not use 1,024 workers. A step takes a few milliseconds, so the leader gave
them to 172 of 256 [14], as it should. To test the whole fleet, `--spread` asks every worker before it asks any twice.

## One leader, a thousand workers

| clean, 2^25 gates | 256 | 608 | 866 | 1,000, forced |
|---|---:|---:|---:|---:|
| 512 chunks: median, s | 1.71 [12] | 1.51 [16] | 1.58 [18] | |
| the core is busy, s a job with its pause | 0.20 | 0.29 | 0.44 | |
| 1,024 chunks: median, s | 1.87 [10] | 1.74 [15] | 1.86 [19] | 2.00 [23] |
| the core is busy, s a job with its pause | 0.27 | 0.39 | 0.60 | 0.65 |

512 chunks beat 1,024 on every fleet, even when that leaves half of the workers idle. So 7ccaafa's one chunk a worker is
still too many: it should stop at 512 for this size. It does since 86f0bda.

The core's cost grows with the fleet though the requests do not, presumably as each look at a barrier goes over
every worker. It is 28% of a job at 1,000, over the fifth at which we had said that we would spread the load.
**We did not**, and [made planning cheaper](leader-cost.md) instead. The figures suggested trying two cheaper things before relays: keeping the workers' prospects
from one look to the next, and the smaller journal above. The other test, 8 tenants, was passed with a job every 11 s
[08], and a backlog drained at one every 1.3 s [09].

## A second cluster, and a control

The planner was then rewritten, and measured on new machines. The first clean run took 2.78 s [24] against the earlier 1.71 s, and some
workers had six chunks while 70 had one. **Our guess was that the new way of learning speeds was at fault. It was not.** Those with six did a
chunk's helper step in 42 ms and those with one in 95 ms, where the first cluster had ranged from 36 to 51 ms. We started the old code on
the same machines, with stores of its own, and it took 2.56 s [26] beside 2.50 s [25]. From then on, the comparisons that mattered had such a control.

| same machines | old planner (eb42b6a) | new (1726c91) |
|---|---:|---:|
| 256 workers, clean: median, s | 2.56 [26] | 2.78 [24], 2.50 [25] |
| the core, s a job; and its idle load (the new one had the slower leader) | 0.24; 1.4% | 0.23, 0.21; 0.7% |
| 1,000 processes, 1,024 chunks, forced: median, s | 3.95 [35] | 3.66 [34] |
| the core, s a job; and its idle load (the same leader) | 1.17; 6.3% | 0.60; 2.9% |
| a backlog of 10: median and last proof, s | 13.7; 19.7 [36] | 16.3; 23.2 [28], on the slowest leader |
| the same at 4f65067, with the leader of [36] and no liar | | 16.1; 18.6 [37] |

The idle load is the core's busy time over ten seconds with no job. Without the control we would have reported no gain: 0.60 s
against the first cluster's 0.56 s. The gain is at 1,000 workers, and hardly shows at 256. The backlog's median got worse. Up to eight jobs now
run together at 4f65067, and so end together, but single runs on these machines cannot show that this is why.

Two slowdowns looked like bugs, and neither is fully explained:

- **After the leader was killed in [27], jobs stayed a second slower.** The successor's machine took four times as long as its predecessor's
  over a fixed task, and its host had withheld 25 times as much CPU time. But it had led [24] and [25] less badly. So we killed a leader again with only
  the fastest machine to succeed it [38]. The medians before and after were 6.3 and 6.6 s, but the next problem could hide a difference.
- **In [38] the time between barriers was 1.8 s a job, and not 0.5 s.** Single journal writes stalled for 0.4 to 0.6 s, and uploads were slow too. The earlier
  commit, started straight after, was as slow [39], so the newer one was not the cause. The hosts were then withholding 16 to 58% of the stores' CPU time, and Garage had logged timeouts between its
  nodes. We blame the hosts, but did not rule out that the stores slow down with use: they were then 45 minutes old. Every barrier waits for them.

With 2^20 gates forced over 1,000 processes, `market` drew 342 hedges a job [33], against 112 on the first cluster [22]. Four workers on a core delay
each other in ways that the leader cannot foresee, which may be all of it. That run had no control.

## What went wrong on the first cluster

- **A leader that is half cut off keeps leading.** While the fleet grew, the leader's tunnels to the client and to
  about 350 of 608 workers went silent, and those to the stores and the other workers did not. It saw nothing wrong, the two
  standbys reached everybody, and no job could be submitted until we stopped it a minute later. A standby then led within 0.1 s.
  A leader gives way only when it reaches no blob store or none of its workers. This is safe, and was [fixed later](coordinator.md#a-leader-that-is-half-cut-off).
  That run (56b307f) timed no job, and so has no record.
- One 2^20 job of [22] took 5.2 s with no failed proof: several barriers waited up to 1.4 s before a hedge was sent.
  We suspect that `--spread` prefers an idle straggler for the hedge, and did not look further.
- Only 873 of 1,000 machines started before our time ran out. Runs 08 to 17 were made while others were starting.
- A first trial on 4 workers was stopped after its warm-up, while it waited for the workers to fall idle. They were
  probably fetching the keys of three 2^25-gate circuits, as every registered circuit is kept warm.
