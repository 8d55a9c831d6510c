# What grows in half an hour?

No benchmark had run for more than a few minutes, so "everything has a bound" had only been read in the code.
`scripts/soak` watches `bench --scenario market` from outside. Each figure is from one run on eight cores.

| record | code | jobs | proofs and blame | not level |
|---|---|---|---|---|
| [soak-before](../results/soak-before.json) | eb42b6a | 2,160 of 2^16 gates, 24 min | right | five quantities, by the first rule below |
| soak, as recorded in c872289 | e61db40 and the first three fixes below | 2,880 of 2^16, 32 min | right | the leader's memory |
| soak-larger, as recorded in c872289 | the same | 960 of 2^18, 32 min | right | the leader's, etcd's and Garage's memory; etcd's other keys |
| [soak](../results/soak.json) | 44cb50c | 2,880 of 2^16, 32 min | right | nothing |
| soak-larger, as recorded until 86b3402 | 44cb50c | 960 of 2^18, 32 min | right | a long-lived worker's memory and disk; Garage's memory and deleted blocks; etcd's other keys |

## The five that grew in the larger run

None was a leak. These runs had 8 of 32 cores, shared with other work. The script had also stopped working: it copied a worker's flags by their position.

| quantity | cause | change | second quarter → last, before and after |
|---|---|---|---|
| a worker's memory | Its heap was never trimmed, so it stayed at its highest peak. No sample was below the one before. | It trims every 15 s. | 93 → 104 MiB; 133 → 130 |
| a worker's disk | The cache was filling with the circuit's 66 MiB of keys, in steps of one chunk's. | None. Under the new scheduler it has them all within three minutes. | 52 → 60 MiB; 71 → 72 |
| Garage's deleted blocks | One worker deletes them, and rests two thirds of the time. | Four, with no rest. | 5.3 → 6.2 GiB; 4.3 → 4.3 |
| Garage's memory | Most of it was freed buffers, kept by glibc. | Four heaps, and large buffers are mapped. | 117 → 125 MiB; 33 → 32 |
| etcd's other keys | A tenant kept 32 to 64 batches there, and the small tenants took the whole run to get them. | Batches are archived as they fall due (two at a time when this was measured), and 16 are kept. | 344 → 559; 393 → 391 |

The changes were made together, and the scheduler changed too, so no run isolates one. The worker's memory and disk are level, but higher than they were.

| run | stores on | result |
|---|---|---|
| 14def78 | the shared disk | After 18 minutes the machine stalled Garage for some seconds, and the service fell behind for good. We stopped it at 24. |
| the same with notes of pay, still keeping 32 batches (recorded in cb86885) | memory | All 960 proofs verified. **Failed** on etcd's other keys, 636 → 674, and on Garage's open files, 73 → 77, which rise and fall with the leader's connections. |
| keeping 16 | memory | Other work took the load to 240, and it fell behind in the same way. We stopped it at 14 minutes. |
| the same build, at a higher priority (recorded in 4298150) | memory | All 960 proofs verified. **Failed** on three quantities that were level in the second run: etcd's memory by 5.2%, a worker's memory by 5.4%, and the keys of proven workers by 6.2%. |

The figures in the first table are from the second run, but for etcd's keys. In the last, etcd's memory is its sawtooth, whose peaks went from 147 to 150 MiB.
The worker's memory moved between 115 and 150 MiB and ended at 121. The proven keys drifted from 640 to 690 and ended at 678; they count the workers of the last ten minutes, and we did not establish why they drift.

## Two more runs, each of which failed on one quantity

etcd now takes a snapshot every 1,000 entries (47dcfd5), so its memory fills within seven minutes and stays near 100 MiB. Both runs had the stores' files in memory, and 8 of 32 cores, which other work also used.
In each, all 960 proofs verified and blame was exact. Every quantity that had failed in the runs above was level in both.

| code | failed on | second quarter → last | in the other run |
|---|---|---|---|
| [3df952e](../results/soak-larger-3df952e.json) | Garage's threads | 63 → 95 | 55 → 55 |
| [e342fde](../results/soak-larger-e342fde.json), with two lanes and the window on uploads | the memory of the median short-lived worker | 27 → 40 MiB | 29 → 28 MiB |

**Garage's threads are a high-water mark.** The count rose in one step, and never fell. Its runtime starts a thread whenever a blocking task finds none free, up to 512, and ends one only after ten idle seconds.
The leader's own steady calls are enough to prevent that. In a short run, a node had 42 threads, and 8 once the tenant and the coordinators had been frozen for 21 s; waking them gave 52. With only the tenant frozen, no count fell.
Garage's memory did not change with the step. We did not cap the pool: that takes another patch to Garage, and on a slow disk reads would then wait behind syncs.

**A short-lived worker cannot grow with the run,** since it lives for 20 s on average. Its memory follows the jobs' latency (a correlation of 0.47), presumably because slower jobs overlap.
In the last quarter the median job took 1.53 s, against 1.15 s in the second, with the machine's load near 58. Where jobs took under 1.3 s, the median sample was 22.6 MiB in the first half and 22.2 in the second.

**So the larger soak has not passed,** though we know of no leak. We changed no limit. [A later run](bugs/soak-takes-load-for-leaks.md) looked at each of Garage's threads.

## A bucket that stayed overloaded

In the two runs that fell behind, jobs arrived at a fixed rate, writes timed out at Garage's 5 s, and clients sent the same bytes again through the leader, which grew to 1.2 GiB. Nothing slowed uploads down.

Now a window limits the packs on their way to the bucket. A write that takes two seconds halves it, and a quick one widens it by one. While it is narrow, tenants get no URL to write by themselves.
A test in `bad_bucket.rs` gives 60 uploads at once to a bucket that does four writes a second, and that gives up on a write after five seconds but does the work.

| window at first | result |
|---|---|
| none | The client gives up. |
| 1,024, and halved when a slow write ends | The client gives up. The store's own client repeats a slow write for 15 s, so its end comes too late. |
| 32, and halved two seconds into a write | Not done in 120 s. Each pack that was under way was written about six times, which made a backlog of 62 s. |
| **8, and wider only while it is full** | Chosen. The whole test takes 82 to 85 s in three runs. |

The price: the first burst of more than eight packs through a leader waits one write for each doubling.

## An archive that fell behind

An independent check left 4,737 receipts in etcd and 172 in the archive, at six jobs a second. Records were archived one at a time, and receipts only when no batch was due.
Now the 32 records of a shelf go 16 at a time, and each tenant and the receipts take turns. The archive may so have a gap for a moment, which `restore` fills from the shelf or the metadata store.
With 100 ms added to each request and 400 batches in 20 s, the archive had 94 batches and no receipt. A test in `bad_bucket.rs` now demands 250, and every receipt that is due.

## What was fixed

**Evidence: 2,654 KiB a conviction, now 304** (b97de28). Nine tenths of a bundle were the shard and the basis, which the
store keeps for good under the digests that the signed request names. The filed bundle leaves them out. It keeps the digest
of the whole, so verdicts, the API and the format are unchanged, and a download is checked against that digest. The price:
evidence now needs `keys/`, so a future way to delete circuits must spare the keys that verdicts name. The slice cannot be
left out, since the witness is collected.

**Identities with verified work: 0.9 keys in etcd a job, now level at about 840** (165dcd1). Their only bound was 32,768. A worker
is now forgotten once it has been gone for ten minutes. Doing that on a timer would let a long outage wipe the whole fleet's
standing, and guards would then draw among a flood of fresh identities. So it happens only when a proof has just verified,
and not in a new leader's first ten minutes.

**Listings walked over Garage's tombstones** (507c368). We found it because listing `journals/`, which was *empty*, took 4 ms
after 700 jobs. Garage keeps a deleted object's row for 24 hours, and a listing goes on past its prefix until it has a page
of live objects. With 12,784 tombstones under `uploads/`, listing `cuts/` took 9 ms and a prefix after them 1 ms. Each
submission lists twice, to be sure that its statement is not in the archive. At 256 slices every 90 s a day leaves
246,000 tombstones, which extrapolates to 150 ms a listing. The collected folders now sort first (`_uploads`, `_journals`).
A test pins the order; the gain was not measured.

**The leader's memory: 123 to 132 MiB, now 100 to 100; in the larger run 245 to 274, now 228 to 234** (b3496ac). To tell a leak from
fragmentation we read `mallinfo2` in a run of 5,400 jobs of 2^13 gates. Bytes in use rose for ten minutes, while departed workers are still
listed, and then stayed between 17.7 and 19.1 MiB for 1,800 jobs, in heaps of 64 to 73 MiB. So the coordinator now gives its free pages back
every 15 s. The rule cannot see a leak below about 4 KiB a job, or 25 in the larger run.

## What remains

- **The collector's own listings still walk over the tombstones:** 27 ms after the default run, about 40 after the larger. That
  should stop growing after a day, at a cost that suits a job every 90 s and not one a second. Names that sort by time would end it.
- **Latency,** as the median of each sixth. In the earlier larger run it was 0.70, 0.79, 1.00, 1.06, 1.01, 1.06 s, with a step at ten minutes, when Garage
  starts to delete blocks on the disk that everything shares. The last, on another VM, was slower throughout and had no step: 1.18, 1.24, 1.30, 1.21, 1.05, 1.10.
  The default run went from 0.29 to 0.34 s at first. On 44cb50c it stayed between 0.33 and 0.37, and then took 0.43 in its last sixth. We isolated no cause.
- **Verdicts stay in etcd.** A ban is for good, so a new leader needs them all, and reading them from the archive would slow a
  takeover. 215 did not show in the database's size.
- **The long-lived workers are honest,** and take a good share of the chunks. So 37% of the default run's jobs had a straggler and
  8% a liar, where the scenario alone aims at all and a fifth. Without them no worker lives for more than seconds.

## Wrong guesses

- *etcd leaks.* Its memory rose in a straight line for eight minutes, to 280 MiB. It is a sawtooth between 190 and 290, which fits the
  entries that Raft keeps between snapshots. Its database stopped at 7.8 MiB with no defragmentation.
- *Garage will not keep up with deletions.* Its deleted blocks stopped at 2.2 GiB after ten minutes.
- *A slope tells what is level.* The first rule fitted a line to the second half, and read etcd's sawtooth as growth of 52 MB. It was
  replaced by a comparison of ninth deciles before the next two runs. At 5% a quarter, that allows twice the drift: the first rule also
  flagged the leader's and Garage's memory, which still crept by 2 to 3% a quarter. Its fifth complaint was etcd's log, for which
  our cap was 96 KiB short of seven files. An [independent review](reviews/README.md#the-changes-for-operation-and-speed) put the first rule's strictness back, by comparing
  the last quarter with the second. The two records of that time were judged again from their samples, and the default run no longer passed.

## The run on b5fd84c

[This run](../results/soak-larger.json) was of b5fd84c, with `--gates 2^18 --rate 0.5` and the stores' files in memory. It had priority on 8 cores of a busy machine. All 960 proofs verified, and blame was exact over 81 convictions.
It **failed** on one quantity, Garage's threads (51 → 59), when idle ones were still counted under load. [A smaller run since](bugs/soak-takes-load-for-leaks.md) passed on those, and failed on the leader's memory. The verdicts in its file are those of a looser rule, since withdrawn.
The default size, 2^16 gates, [passed on 44cb50c](../results/soak.json) and has not been run since.

| second quarter → last | memory, MiB | open files | disk, MiB |
|---|---|---|---|
| the leader | 387 → 391 | 106 → 99 | 64 → 65 |
| a standby | 10 → 11 | 42 → 43 | 50 → 50 |
| a long-lived worker | 107 → 107 | 23 → 23 | 67 → 70 |
| an etcd member | 110 → 113 | 33 → 33 | database 4.2 → 4.2; log 183 → 244, of at most 434 |
| a Garage node | 28 → 29 | 71 → 65 | deleted blocks 4,545 → 4,570 |

The rule does not judge latency. Its median, by sixths of the run, stayed between 1.2 and 1.4 s.

These **grow with the jobs**, and the script only reports them:

| | in that run | until |
|---|---|---|
| the archive of jobs, proofs and receipts | 25 KiB a job | kept |
| evidence | about 900 KiB a conviction: one slice, in two copies | kept |
| verdicts, in etcd and the leader's memory | two keys a conviction | kept |
| Garage's tables | 74 KiB a job on each node | rows of deleted blobs go after a day, which no run has reached |
| a listing of uploads, which walks over those rows | 14 ms in the second quarter, 16 ms in the last | the same |
| logs | 1 KiB a job | you rotate them |

## The rule today

Memory, open files, threads and disk should level off under steady load. To test that, `scripts/soak` runs the `market` [scenario](../docs/benchmark.md#scenarios) for 32 minutes on three coordinators, etcd and Garage. A quantity is level if its 90th percentile in the last quarter is within 5% of that in the second, or within 4 MiB, 4 files, 2 threads or 20 keys. It passes on [0ea461e](../results/soak-0ea461e.json). Run it on a quiet machine: [it fails](bugs/soak-sees-two-counts-grow.md) if other work slows the service in the last quarter.
