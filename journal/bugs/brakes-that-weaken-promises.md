# Four brakes took something from a promise

**Found by** [an independent comparison of two manuals](../weakened-promises.md). Each brake was added after a collapse, and the manual then promised less.

## No other worker can keep a newcomer out

No stranger is asked while 256 replays of junk wait. But junk comes only from workers who are asked, so that queue then drains, and a newcomer keeps its place in the line meanwhile. The promise holds, and its words are back.
The tests are `a_newcomer_keeps_its_place_through_floods_…` in the scheduler's `standing.rs`, and the first of the coordinator's `flood.rs`.

## No measured time enters the backstop's rules: open

Allowances are stretched up to eightfold while every proven worker is too slow. If those then stall, an idle stranger is asked that much later.

We took the stretch out. The stranger was then asked in time. But a fleet that had become ten times as slow got 2,245 requests where 1,440 would do, and the limit is a tenth more. Those copies feed on themselves, which is the worse bug, so the stretch stays.
The bound on waiting is untouched, since it assumes one proven worker within the limits.

`proven_workers_that_were_all_slow_keep_no_request_from_an_idle_stranger` is expected to fail.

## No job waits for an audit: open

A tenant's later batches stay queued while 256 of its runs wait for their receipts. They used to be refused, but a job with no run adds no journal, and the queue's own limit bounds such jobs.

No fix keeps the other promises. A tenant can cancel and retry faster than the leader replays, and each run keeps its records until it is audited. So either those records [fill the metadata store](tenant-fills-etcd.md), or work is paid or dropped unchecked, or that tenant waits. No other tenant does.

We took the brake out, on real processes with etcd and Garage. The bucket refused to archive receipts, and a tenant cancelled and retried eight batches for 90 s.
With the brake, etcd stayed at 2,671 keys from the tenth second on. Without it, etcd had 12,093 keys, and gained two with each retry. A full etcd stops every tenant, so the brake stays.

[The full replay](false-steps-are-paid.md#large-runs-the-full-replay) of an unproved run can wait long for idle cores. So such a run, and a later proof that waits with it, do not count toward that.
They count toward the other brake, by which a tenant's jobs are acknowledged but stay queued: a run of 256 chunks as one of its 256, and one of up to 64 chunks as a quarter.

We looked again for a way to do with no brake, and built none of these.

| option | why not |
|---|---|
| Past the bound, let a cancelled run go on, so that its proof vouches for its answers | A false witness gives an unproved run whatever the fleet does. |
| Move waiting journals to the bucket | It only moves the bound, since the witnesses must stay too. And the loss of a blob would then free a liar. |
| Past the bound, sample again | That pays for lies. |

`no_batch_waits_for_the_audits_of_earlier_ones` is expected to fail.

## `queue_full` means too many unfinished batches or uploads

A strained bucket gave it too, to a batch that would wait over 20 s behind its tenant's earlier ones.

Such a batch can be taken, held or refused. We tried each, with the other limits for a strained bucket in place.
The real runs are [the case of slices](../strained-bucket.md) in `scripts/overload-store`, with `--capacity 3.5 --loads 4 --seconds 120`. Each is one run of a debug build on a busy machine.

| the batch is | proofs in 60 s of virtual time, of 120 | proofs a second on real processes | proofs in their last three times ten seconds |
|---|---:|---:|---|
| **refused after 20 s** | 111 | 3.8 | 34, 47, 26 |
| taken at once | 111 | 2.3 | 22, 11, 20 |
| taken after 20 s | 111 | 2.7 | 19, 17, 4 |
| held until its turn | 111 | not run | |

The model made all four look alike, but on real processes the rate kept falling once every batch was taken.
Holding has no bound. In the model, with 480 batches in all, 328 calls waited for over 45 s, and one for 174. Our client gives a silent call up after 45 s, and a proxy would end it with no word of when to come again.
The other transient code, `unavailable`, would send clients to look for another leader. So the refusal stayed.

We tried again once barriers no longer waited for the bucket, and [a batch had one pack](../one-pack.md). The refusal and the limit of 32 runs were deleted, and the window and the sparing of keys stayed. The model again passed. Each row is one run of the same case, on a busy machine.

| | proofs a second | proofs in each ten seconds |
|---|---:|---|
| **with the refusal** | 3.65 | 27, 45, 47, 43, 44, 49, 30, 41, 34, 14, 27, 27 |
| without | 3.03 | 36, 47, 46, 45, 48, 31, 19, 16, 18, 27, 16, 20 |

The rate fell to two fifths after 50 s, and overload must not lower it, so both were put back.

**The cause** was the leader's memory for packs. We ran the same case again, and counted. For 40 s the leader read nothing from the bucket. Then the packs that waited for the window passed 256 MiB, and pushed each other out, though workers were already being asked for their chunks. From then on a proof took 20 to 44 GETs and 6 to 22 hedges, on the link that was already the limit.
We had also suspected the client's 45 s, since the times agreed. That was wrong.

A pack now stays in memory until its write has ended, and stored ones have a thirty-second of the machine. The refusal and the limit of 32 runs are gone. Each row is one run on a busy machine.

| with no refusal | proofs a second | proofs in each ten seconds |
|---|---:|---|
| packs push each other out | 3.7, and 2.3 in the last 40 s | 46, 42, 48, 42, 41, 29, 21, 15, 21, 25, each counted over nine |
| **they stay** | 4.24 | 40, 28, 46, 47, 36, 47, 42, 44, 50, 47, 44, 35 |

In the second run the leader read no slice from the bucket. The two changes were not run apart. Under a lasting overload a call may now wait for minutes, until its tenant's queue is full. Our client repeats it, and waits twice as long each time.

The cases of CPU and of keys pass too, in one run of 50 s each. With eight in flight they made 4.30 and 4.60 proofs a second, and with four times that offered 4.35 and 4.72.

The test is `uploads_beyond_what_the_bucket_takes_are_not_refused_and_starve_no_job_that_runs`.
