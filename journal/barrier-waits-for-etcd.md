# A challenge waits for etcd alone

## The problem

Each of a full-size job's twelve barriers waited for a commit, then for a mark's PUT, and then for its LIST. [Shorter barriers](short-barriers.md) had made that wait as short as it could be, and it was still 220 to 445 ms at 15 batches a second, with the workers a third busy.
A load of taped, full-size jobs on one cell showed where it went. These are single runs of prototypes on a crowded machine, at 3.9 jobs a second.

| | between barriers, ms | PUTs a job | all requests |
|---|---:|---:|---:|
| 507f417b | 85 | 33.7 | 58 |
| no mark before a challenge, and marks 100 ms apart | 38 | 27.6 | 45 |
| with [bodies only in doubt](bodies-only-in-doubt.md), and two smaller changes | 7 | 17.5 | 34 |

## The options

The mark before a challenge has one purpose. If etcd loses committed writes, the journal still has every answer that caused a challenge, so the run can go on and no liar escapes.

| option | what it gives up | |
|---|---|---|
| Keep the wait. | The time above. A slow bucket slows every barrier. | Kept, as `--mark-lag 0`. |
| Make the bucket the only log. | One round trip of three goes, but it is the quick one, and a lost bucket loses recent records. | Not built. |
| Never wait for a mark. | Any number of barriers, and the run shows a second challenge after a restore. | The prototype. |
| **Bound the lag, and give live runs up after a rebuild.** | A liar of the last two seconds goes unnamed and unpaid, if etcd loses committed writes. A restore proves live jobs again. | Chosen. |

## The design

- **The bound is on commits, and not on the clock alone.** No challenge leaves while a commit that is two seconds old has no mark. If the bucket stops, runs stop two seconds later, and however long that lasts only those two seconds are at risk.
- **A new leader first waits for one mark.** What it inherits may be of any age, and each of several short terms could otherwise add two seconds.
- **A verdict's mark holds back every challenge.** A verdict is what allows a second challenge, so one must not be shown on a verdict that a restore could take back. That costs one mark's time for each conviction.
- **The run's record says whether it may be ahead,** with the history in which it began. A leader's own setting cannot decide what to do after a restore, since the setting may have changed, and runs of earlier versions were never ahead. Every restore begins a new history, also one that finds etcd later than the marks, as from one surviving disk. A leader that rebuilds damaged records by itself begins none, so it rewrites those runs' records before it clears the sign of the rebuild.
- **The core asks for a mark after half a second,** and the time that takes is the signal of strain. Before, the signal was each barrier's wait, which would now be zero until the runs stalled.
- **Marks that only calls wait for are spaced,** by four times their usual time and at most 100 ms. The first four after a quiet time are not, so a lone job loses nothing. Nor is a mark that holds at most three commits: a caller who is alone shares nothing by waiting.

Two things went with the wait. The store used to drop a destroyed entry that no mark held, since no challenge could have followed it. It now stays lost, and its job gets a fresh run. And the payroll waited for a mark both before and after it took the accepted answers, so that a failed mark dropped none. It now keeps them and waits once.

## What it leaves open

If an old snapshot of etcd is put back, it is refused once the bucket has a later mark. One from after the latest mark passes, and may now lack barriers. We first thought that no store could tell. [etcd's Raft log can](bugs/lost-run-begins-again.md#a-snapshot-that-is-later-than-the-latest-mark), unless whole disks are put back.

## What it gains

In virtual time, with marks of 100 ms, a lone job waits for one after its acknowledgement, where it waited for one at each barrier. With marks of 25 ms and 500 callers a second, at most 12 are written a second, and no caller waits over 130 ms. Both are tests in the lab's `marks/trailing.rs`.

On real stores, d3162b20 ran [the taped load](where-the-time-goes.md#after-the-bucket-left-the-barrier) at 15 batches a second on 32 cores, with stragglers, liars and churn. It ran three times with its default, each followed by a run with `--coordinator-flags "--mark-lag 0"`. The workers are taped. Every proof verified, and blame was exact.

| each run, in order | `--mark-lag 0` | the default, 2 s |
|---|---|---|
| Proofs a second | 12.5; 11.3; 11.7 | 16.5; 16.2; 16.8, which is keeping up |
| From due to fetched: the median, s | 11.4; 14.2; 13.2 | 5.1; 5.8; 5.5 |
| 99% | 25.7; 30.2; 34.5 | 8.2; 8.7; 8.5 |
| The slowest | 28.4; 32.5; 35.5 | 9.3; 10.2; 11.0 |
| Between barriers: the median, ms | 352; 343; 389 | 35; 51; 45 |
| 99% | 771; 2,595; 770 | 134; 187; 181 |
| PUTs a job | 28.6; 28.8; 28.4 | 18.5; 18.4; 18.5 |
| All requests to the bucket | 49.1; 49.5; 49.2 | 37.2; 35.9; 36.5 |
| A job's CPU in Garage, ms | 430; 433; 438 | 293; 300; 292 |
| In coordinators | 822; 844; 887 | 778; 803; 784 |
| In etcd | 99; 102; 105 | 102; 97; 97 |
| A coordinator's peak MiB | 1,303; 1,178; 1,150 | 1,107; 1,132; 1,125 |
| One job alone, on a cold fleet, s | 3.3; 2.6; 2.9 | **3.6; 4.1; 2.9** |
| CPU that the host withheld, % | 0.2; 0.2; 1.5 | 0.4; 2.3; 0.6 |

With `--mark-lag 0`, 1% of the rig's timers ran 32 to 38 ms late, so the lab called it short of CPU.
Without this change the rate, the waits and the counts of requests are about those of 507f417b. The other changes since then save CPU, but do not keep up without it. The lone job was no faster with it, and we have not traced why.

## Wrong guesses

- We first let the leader's own setting decide whether runs start afresh. That is unsafe as soon as the setting changes between two terms.
- We meant to treat a dropped entry as a rebuild. One damaged record would then have restarted every live job.
- Spacing every mark would have slowed a lone caller fourfold, so only those that calls share are spaced.
