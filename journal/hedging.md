*Partly replaced by [the backstop](backstop.md) and [earlier hedges](earlier-hedges.md).*

# Hedging and placement

**Problem.** A job has about nine barriers, and each waits for its slowest worker. One worker that
pauses for 2 s at each would add 18 s to a job of two.

## One rule instead of deadlines

A deadline needs a constant, and then a second rule for the worker who answers just inside it, and a
third for a fleet with nobody idle. We keep an expected time of arrival for each request instead. A late
request is expected to take as long again as it has been late, and it moves when another worker,
with its queue, its downloads and its rebuilding counted, would be sooner. The same comparison places
new requests, gives a slow worker's queue to a fast one, and needs no idle worker. A habit of being
nearly late shows as slowness or stall, which placement then charges for.

## What went wrong: it fed on noise

The first version (0eb5191 has it) expected each step's median time. On a machine at load
70 to 95 (`random`, 2^22 gates, 64 chunks, 24 workers, no faults) the timelines showed a collapse. Any worker
that lost the processor for a moment was late, its chunks moved, the receivers fell behind and were late in turn,
and by the table step one worker held 16 of the 64 chunks.

| | hedges a barrier (64 requests) | most chunks on one worker | job |
|---|---|---|---|
| median times only | 4 to 34 | 17 | 8.9 to 11.2 s |
| with noise, and only what holds the barrier up | 0 to 3 | 6 | 2.5 to 3.0 s (median of ten 3.4 s, worst 6.8 s) |

Those are the last three and the last two jobs of one run each, and the other load differed between them, so
only the first two columns can be compared. Three changes:

- The fleet's *noise* is learned too: the upper quartile of how far requests overrun. A request is late
  only three times that beyond its expected time. A quarter of the fleet cannot stretch a quartile.
- Seats are considered latest first, and none is hurried if a later one cannot be.
- Setting up counts twice against a hedge, since it is paid for as well as waited for.

On 256 separate machines this, with the next change, took hedges from 19% of requests to 0.2%, and the median from
2.29 s to 1.84 s ([scale](scale.md)).

**Wrong guess:** that a noisy machine was a bad place to tune. It was the only place that showed this, and a
rented fleet is noisy too.

## Chunks stay where they were

Placing each chunk on the soonest worker shuffled chunks between their three key holders from job to job, so every
worker decoded three times its share of keys. Now the barrier's ideal end is computed first, all offers that
are done by then count as equal, and the one with the least to set up wins.

## The cut

Small chunks balance and hedge better, and large ones cost less: 7.6 µs a gate with 2^15 rows against 6.3
with 2^17 (one busy run each). The first rule was 2.5 chunks a worker. On 256 machines that chose 2^15 and took 2.68 s,
against 2.29 s for 2^16 and 2.20 s for 2^17, because each chunk also costs the leader. The rule is now 2.5 a
worker, but at most 64 more than there are workers, and at most 512: on 866 machines 1,024 chunks took 1.86 s, and 512 took 1.58 s.
That last limit, and one more change, came after the runs on separate machines. With one chunk a worker, one worker
kept two for ever, because fetching keys (once) looked dearer than queueing at the first step (of nine). A download now
counts a third at that step, and T fell from 2.08 s to 1.28 s (`scripts/figures one-chunk`, one run each).

## Several rounds a message

`random`, 2^20 gates, median job, one run each, with `--link-delay-ms` and `--coordinator-flags=--rounds=one|several`:

| round trip | one round a message | several |
|---|---:|---:|
| 1 ms, 24 workers, quiet, portable kernel | 3.19 s | 2.94 s |
| 1 ms, 8 workers, busy | 1.44 s | 1.61 s |
| 80 ms, 8 workers, busy | 3.40 s | 2.34 s |

Worker CPU differed by 4% at most. At 1 ms each won once, and at 80 ms several rounds win by a third, so they are the
default everywhere. The option is gone. The simulator still uses one round a message, which gives it more barriers.
