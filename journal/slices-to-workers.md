*Partly replaced by [one pack](one-pack.md).*

# From the tenant's first slice to the worker's first instruction

**The problem.** On separate machines, a batch of eight witnesses was stored as 1,896 objects in 14 to 22 s, because only slices under 64 KiB
shared a blob. Each order also waited while the gateway asked the store about each of its inputs, one order after another on each session.
Then [derivation](derivable-values.md) shrank the slices of `payments` a hundredfold. So there are two cases: slices that are light, where round
trips and the tenant's cores decide, and slices that stay heavy, as for `random`.

## What was built

- **Every slice is in a pack** of up to about 4 MiB, whoever stores it. One mechanism replaced two.
- **Light slices go through the leader, and on inside their orders.** The leader holds a pack in memory from when it is built, so a chunk starts
  while its pack is being written. The acknowledgement still waits for every pack.
- **Heavy slices go around the leader.** A worker reads all the slices of a chunk with one ranged GET. The range is signed, so the URL shows nothing else of the pack.
- **An order waits for no store.** A URL is signed with no request. If it names a storage node that is behind, the worker gets a 404 and asks the leader.
- **A client pauses its slicing for an earlier batch.** Holding back its sockets was enough while uploads filled the link. A light upload fits in their buffers.

An upload is light while it has at most 8 MiB, or 2 bytes a row. The leader sends a light byte twice, so at that rate 1 Gbit/s feeds a fleet that proves
2^25 rows a second. The threshold was computed, and not tuned.

## Figures

`bench --network internet --coordinators 3 --workers 24`, through each build's commands, run alternately against a9e6222, which already has the small slices.
Median seconds of 4 or 5 jobs. The machine had 32 cores and a load of 18 to 26, most of it other work, and each row is one pair of runs.

| | upload, before | now | to the proof, before | now |
|---|---|---|---|---|
| `random`, 2^21 gates as eight witnesses | 2.59 | **1.48** | 4.12 | **3.16** |
| `payments`, 2^22 gates | 0.52 | 0.42 | 3.25 | 3.42 |
| the same, with an earlier version that did not space its calls | 0.55 | 1.05 | 3.42 | 4.20 |
| `payments`, 2^22 gates as eight witnesses | 0.37 | 0.33 | 1.92 | 1.82 |
| the same again | 0.39 | 0.45 | 2.15 | 2.25 |
| a backlog of ten, to the first proof | | | 13.4 | 5.6 |
| the same backlog, to the last proof | | | 14.4 | 14.4 |

**Heavy slices gain a quarter. For a lone light batch, no gain shows above the noise.** Its slices were packed before, too, and the round trip that was saved
is hidden by far workers in the first barrier. Pairs that ran at a load of 40 to 95 went both ways: 4.7 against 3.7 s for one job, and 17 against 31 s for the backlog.
Full size on separate machines was not run for this entry.

Six `shardproof submit` processes, started together in reverse order, shared two cores to slice `payments` at 2^22 gates. Seconds until each was acknowledged, median of three, on loopback:

| | batch 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| before | 1.88 | 2.11 | 2.12 | 2.13 | 2.15 | 2.16 |
| now | **0.44** | 0.67 | 0.91 | 1.16 | 1.44 | 1.67 |

On the narrow link of [narrow-links](narrow-links.md), the first of four heavy batches went from 3.2 s to 2.2 s in one run and 3.6 s in another, of about 8.5 s for all.

## What went wrong on the way

- **A call for whatever is ready** gave the first sixteen slices a connection each. A call is answered only when its pack is durable, so the last slices then
  waited for a free one. Calls that are not full are now 12 ms apart, and the last pack does not wait for its turn.
- **Pausing only the slicer** made the first heavy batch slower, 4.1 s, since later ones had sliced everything before they heard that they were held. Calls now pause too.
- **Starting before the write broke a promise.** After a crash, one call could store a slice again while another was still finding the first copy. The two
  disagreed on its place, the job got a fresh run, and a chunk was computed twice. `crash_points.rs` caught it. Every call now waits until the upload is recovered.
- **A wrong guess:** that the serial part of slicing held a many-core tenant back. It was 12% of the CPU, and now mostly runs in parallel, but 32 chunks took 0.21 s on 8 cores
  before and after, and 0.38 against 0.26 s on 32. Page faults cost more: keeping the heaps halved the system time on 4 cores, and changed nothing on 16.

## What was looked at and left

A job's first order leaves about 0.25 s after `submit` starts, with the tenant 20 ms away. Of that, 0.11 s is finding the leader, fetching the cut key and opening the upload,
and 0.07 s is making the first slice. Slicing while the upload opens would save about one round trip.

Nagle's algorithm was already off, and the HTTP/2 windows hold a usual reply. A signature is checked on the gateway's threads, never on the core's.
A worker now fetches a request's keys together with its slices; with several witnesses they used to wait for them.

`auto` still does not notice when slices are longer than the file. Which keys a new worker fetches, and how many workers fetch at once, is the scheduler's choice.
