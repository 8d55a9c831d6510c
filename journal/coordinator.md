# The coordinator: one core, one way to recover

**Problem.** A crash in mid job must not show workers a second challenge, lose an acknowledged job, or
repeat work. A leader that was frozen must not answer. And all of it must be testable by the
hundred thousand.

**What was chosen.** These were decided by argument, and checked by the simulator and the fault
campaign. Nothing here was a measured trade-off.

- The core is a plain struct: calls and the time go in, actions come out. Heavy work (adding answers,
  verifying, blame) is a *task* that depends only on immutable blobs.
- The core changes its memory at once and queues a commit. Two rules make that safe. Challenges
  reach a run only through an effect that waits for the commit. And every answer to a caller waits in the
  same queue, behind a write or an empty, fenced commit. So there is no separate read path to get wrong,
  and calls that arrive together share one trip to the disk.
- A commit that fails or times out ends the term. The alternative, finding out whether it applied, is a
  second recovery path that would almost never run.
- Publication writes nothing. Proofs and skips are final, so the published batches are the unbroken
  run of final ones. A stored cursor would be one more thing that could disagree.
- Values up to 96 KiB ride in the metadata record, and larger ones are blobs. On the local cluster a
  commit took about 3 ms and a small blob 16 ms ([stores](stores.md)), at each of about nine barriers.
- Final records move to the blob store 32 at a time, so etcd does not grow with the months. A deposed
  leader may finish such a copy, since the records never change.
- A receipt is drawn up from the journal after the job ends, and replaces the journal in one commit.
  That keeps it off the job's latency, and no crash can credit a chunk twice.
- The collector lists folders first and asks the confirmed leader second. An id is recorded before its
  folder exists, so that needs no clock and no fence in S3.

**A circuit has one cut,** chosen at registration. Cutting for each job would let chunks follow the
fleet, but shards, slices and workers' caches would all depend on it. With several chunks for each
worker, placement gives most of the same freedom.

## The simulator

`shardproof simulate` runs the real core, tasks and worker logic on a 22-gate circuit with real pairings.

Its first run failed at seed 50: no job was ever acknowledged. The fault was the simulator's. Its
stand-in for the driver committed at most seven waiting items at a time even after the faults had
stopped, and its clients repeat a call without waiting, so at 80 ms a commit the queue grew without end.
The real driver commits all that waits. The stand-in now does too, once the faults stop.

The tally showed something else: 3 probes in 1,000 seeds. See [guards](guards.md).

### 100,002 seeds

At 70be04f, **3 of the seeds 0 to 100,001 failed**: 72263, 92277 and 98660. In each, a job with six hours
to run failed for its deadline after about two minutes. The first two were replayed and traced. Every
worker but one had been convicted, the last answered as late as it could (up to 10 s a step), and the job was
still advancing. The simulator sets coordinators' clocks up to a day apart, and a new leader that found a
deadline already past gave the job only 120 s more. That was as documented, but a wrong clock should not
fail a sound job.

The system changed, and the simulator did not: a new leader now starts each live job's allowance afresh
(4059d32). The price is that every takeover postpones a deadline, so a job can outlive its allowance many times over. That was [mended later](#a-deadline-across-leaders).

With that change **all 100,002 seeds kept every promise**, in 12 minutes on 32 cores, as six runs of
`shardproof simulate --first F --seeds 16667`. The build was 4059d32's parent with the same assignment in
`Tenant::recover`, so it lacks the later changes to placement and the default cut (9ed4500, 86f0bda).

| events | faults | terms | fenced commits | proofs | failures with a cause | lies | verdicts | rewinds | archivings |
|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| 243,860,208 | 1,769,560 | 863,003 | 227,335 | 281,185 | 91,292 | 608,659 | 190,780 | 120,575 | 208,179 |

The first 66,668 seeds had the same tallies and trace hashes before and after the change.

## A leader that is half cut off

[On a large fleet](scale.md#what-went-wrong-on-the-first-cluster) the leader lost its client and over half of its workers, kept the stores, and led on.
The options were weighed by argument, and only the chosen ones were built.

| option | why, or why not |
|---|---|
| Make way when a standby hears tenants that the leader does not | Any tenant could force elections, by calling only standbys. Two tenants on two sides of a cut would keep the leaders turning. |
| Make way when a standby has more workers | Workers could do the same, and a cut of clients alone would go unseen. |
| **Standbys forward calls** | No election, so a caller's word is enough, and each side of a cut is served. It fails if the standbys have lost the leader too. |
| **A standby that cannot forward objects**, in etcd | It rests on the standby's own probe. The leader gives way only if no tenant reaches it either, so a standby that is itself cut off unseats nobody who is of use. |

Forwarding is asked for by a header, so that a client that can reach the leader still learns where it is, and sends its gigabytes one hop.
Workers are not forwarded: a leader that keeps some of them proves more slowly, and that is not mended.

A full disk is the same kind of handicap. Refusing to lead with one would turn three full disks into an outage, though sliced uploads
need no disk. So such a coordinator still stands, and each time that it makes way it doubles its patience: about eight times in an hour at most.
Room that spools take is not counted as lacking, or a tenant could force an election by filling the disk.

None of this was tried on separate machines. The tests are in `crates/service/cli/tests/api/{cut_off,storage}.rs`.

## A record that cannot be read

It used to stop every election. Skipping it is not safe either: a missing job could be submitted anew over a published proof, a shorter
journal is a rewind with no verdict, and the collector would delete the witness that the record names. So each kind of record
[costs the least that is safe](../docs/recovery.md#a-damaged-record). A job's record costs its whole tenant, because it may hold the
proof that any later batch of the same statement must return. A verdict still costs everybody: only its value names the liar.

## A deadline across leaders

Starting each allowance afresh meant that under endless failovers no job ever failed. Clocks cannot be compared, but spans of time
on one clock can be added. So each second the leader writes how long each live try has left, and its successor counts on from there.
What was not noted is given back to the job, so the error is never against it.

The note is one small record for each tenant. Rewriting each job's own record would need no new kind, but that can hold a manifest of 96 KiB.

## A quota on storage

Counting true bytes would need a new record, and a refusal in the middle of an upload. Counting each circuit and witness at the most that
it could take needs neither, and refuses before any key is generated. The price is that a rollup's 1.5 MB of slices count as 3 GiB. So the
default, 256 GiB, is what a full queue of 64 such batches and a few circuits of 2^25 gates count as.

## Deleting without a fence

The metadata store cannot fence a former leader's delete in the bucket. So every blob that will be deleted lies under a random name or a deleted number, which is recorded first and never used again.
