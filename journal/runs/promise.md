# Runs of the check of the promises

These are all the runs that the independent review made of [the check](../../tests/promises/README.md) since it joined the project, failures included. [The promises](../../tests/promises/promises.md) are named by their numbers.
The machine had 32 cores, and was busy with other work. A run with no `--faults` has the plain ones.

Every commit that this page names under "With the fixes", but for 1d2e3f7, was a step on the way to 1d2e3f7 and is **not in the history**. So those runs cannot be repeated on the same code.
7702f26+ is that step with the `deploy/` scripts of 51f2683.

## After the last fixes, on ee2c799d

Somebody who wrote none of the service ran six modes on b7e06f56, and then all 18 on ee2c799d, each once and with a fresh seed. The machine's load was between 100 and 420.
**Seventeen of the 18 passed, and one reported P59.** They made 653,292 calls, and had 24,577 proofs verified and 937 verdicts.
`D` stands for `bucket-rollback,etcd-lost,backup,both-back`.

| commit | `scripts/check-promises` | calls | proofs verified | verdicts | broken |
|---|---|---:|---:|---:|---|
| b7e06f56 | `--seed 295827 --minutes 1.5 --faults large-lie,sitter` | 34,763 | 1,067 | 33 | none |
| b7e06f56 | `--seed 588124 --minutes 2 --cells 3 --faults plain,rewinds,drill` | 51,642 | 1,228 | 40 | none |
| b7e06f56 | `--seed 754247 --minutes 1 --faults cut-first,starved-leader` | 26,900 | 878 | 34 | none |
| b7e06f56 | `--seed 254537 --minutes 1.5 --cells 2 --faults plain,D` | 82,169 | 1,678 | 55 | none |
| b7e06f56 | `--seed 142604 --minutes 2 --pace 2 --faults plain,rewinds` | 43,371 | 1,207 | 76 | none |
| b7e06f56 | `--seed 546327 --minutes 2 --upgrade-from` 507f417b | 41,849 | 1,285 | 50 | none |
| ee2c799d | `--seed 168835 --minutes 1.2 --faults passing-errors --only shard cut_key` | 23,805 | 779 | 39 | none |
| ee2c799d | `--seed 404783 --minutes 1 --embedded --faults bad-blobs,passing-errors,large-lie --only pack slice_of_a_lie` | 22,677 | 883 | 48 | none |
| ee2c799d | `--seed 582938 --minutes 1.2 --faults passing-errors --only pack copies` | 26,481 | 771 | 56 | none |
| ee2c799d | `--seed 285973 --minutes 2 --faults hostile --only poisoned_packs revoked_token unread_refusals dear_jobs first_to_register` | 34,066 | 1,167 | 61 | none |
| ee2c799d | `--seed 22883 --minutes 2 --seaweedfs --faults plain,drill` | 32,630 | 906 | 36 | none |
| ee2c799d | `--seed 899240 --minutes 2 --cells 3 --faults plain,rewinds,drill` | 40,878 | 1,000 | 55 | none |
| ee2c799d | `--seed 268992 --minutes 1.5 --embedded --pace 2 --faults plain,D` | 32,795 | 1,119 | 76 | none |
| ee2c799d | `--seed 580345 --minutes 0.1 --faults load` | 46,756 | 6,831 | 67 | none |
| ee2c799d | `--seed 295837 --minutes 1.5 --faults large-lie,sitter` | 30,697 | 1,034 | 34 | none |
| ee2c799d | `--seed 168237 --minutes 1.5 --faults bad-blobs` | 32,180 | 822 | 48 | none |
| ee2c799d | `--seed 937606 --minutes 1 --faults cut-first,starved-leader` | 23,209 | 699 | 33 | none |
| ee2c799d | `--seed 592312 --minutes 2 --faults hostile --only flood_of_reads dear_witnesses one_slice_named_often many_chunks flood_of_skips` | 38,039 | 1,288 | 67 | none |
| ee2c799d | `--seed 226191 --minutes 0.1 --faults slow-store` | 31,814 | 1,098 | 61 | none |
| ee2c799d | `--seed 579187 --minutes 1.5 --cells 2 --faults plain,D` | 75,375 | 1,445 | 37 | none |
| ee2c799d | `--seed 4349 --minutes 2 --faults one-member` | 42,223 | 1,317 | 44 | none |
| ee2c799d | `--seed 178063 --minutes 2 --pace 2 --faults plain,rewinds` | 42,228 | 1,094 | 61 | **P59** |
| ee2c799d | `--seed 64205 --minutes 1.5 --pace 2 --no-mark-lag` | 36,602 | 1,008 | 69 | none |
| ee2c799d | `--seed 256321 --minutes 2 --upgrade-from` 507f417b | 40,837 | 1,316 | 45 | none |

### P59, with seed 178063

A Garage node came back with an empty disk, and its listing lacked keys that the other two had listed 15 to 18 s earlier. Those two were listed within 2.7 s, and in that time the tenant `chain` deleted its batches before 1204382.
The record keeps only the first ten keys that lack. Nine are jobs of that tenant's batches 1204372 to 1204377. The tenth is the note of its deletion before, which the leader removes once it has written the next. So the service was right to remove all ten.

The check's `await_member` assumes that nothing leaves the archive, which is false with `--faults rewinds`. **It is not mended, and the run was not repeated.**
The record cannot show that the keys beyond those ten were deleted ones too. Twenty keys that were read at random were all there, and every other promise held.
A check as strict would record every key, and excuse one only if an answered or doubtful deletion covers it.

## With a starved leader

The machine's load was between 60 and 220. The last two runs add the scene `starved-leader`.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 423fa56c | `--seed 291124 --minutes 4 --cells 2 --faults plain,drill` | 56,454 | 1,495 | 75 | 32 | 1,260 | 47 | none |
| 423fa56c | `--seed 337291 --minutes 4 --embedded --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 2` | 35,075 | 1,187 | 54 | 10 | 985 | 30 | P14 (1) |
| 423fa56c | `--seed 609044 --minutes 5 --faults staged` | 77,023 | 2,680 | 25 | 8 | 2,202 | 80 | none |
| 423fa56c | `--seed 40417 --minutes 0.3 --faults starved-leader` | | | | | 378 | | none |
| dd873cc | the same | | | | | | | P3 (1), P36 (3), P71 (4), P101 (2), P142 (1) |

P14 was the checker's mistake. A tenant's inconsistent witness had spoiled its span, and the checker had set that call aside because it came after the backup. Such a call now counts if its batch is seen after the restore, and the same record then passes.
At dd873cc, P36 breaks because its rogues log no false lots.

## With counted cases, races and passing errors

At dd873cc six runs passed while about 80 scripts showed bugs. The check never cancelled a batch of a live span or turned spans off, its bad blobs never recovered, and no cut outlasted an election for long. "None broken" also looked the same as "none judged".
Somebody who wrote none of the service added those faults and the counts, and made these runs while the check changed. The machine's load was between 35 and 250. One more start failed in its set-up, on an option that dd873cc lacks.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| dd873cc | `--seed 935697 --minutes 1.5 --faults plain,drill`, before the new faults | 22,030 | 675 | 23 | 4 | 589 | 12 | P57 (1) |
| dd873cc | `--seed 969705 --minutes 0.7 --faults passing-errors,cut-first --only pack` | 73,221 | 1,890 | 11 | 5 | 1,550 | 12 | P3 (6), P14 (1), P19 (1), P30 (1), P71 (45), P101 (2), P102 (1), P119 (1) |
| dd873cc | `--seed 326879 --minutes 1.5 --faults drill,passing-errors --only pack` | 76,935 | 2,663 | 24 | 9 | 2,179 | 33 | P3 (6), P14 (10), P19 (1), P30 (2), P101 (6), P102 (1); stopped by hand |
| b5e6d718 | `--seed 482526 --minutes 0.7 --faults plain,drill,cut-first,passing-errors --only pack` | 30,518 | 854 | 20 | 5 | 762 | 23 | none |
| b5e6d718 | `--seed 953391 --minutes 0.2 --faults load` | 50,752 | 6,502 | 9 | 1 | 6,330 | 25 | **P71 (11)** |
| 4dc5f52b | `--seed 913884 --minutes 0.5 --cells 2 --faults etcd-lost,backup,bucket-rollback,both-back` | 69,827 | 1,499 | 5 | 17 | 1,312 | 30 | none |
| 4dc5f52b | `--seed 735725 --minutes 0.2 --embedded --faults bad-blobs,passing-errors --only pack` | 19,644 | 838 | 6 | 3 | 721 | 26 | **P50 (1), P54 (3)** |

| where | what broke | how |
|---|---|---|
| dd873cc | P101, P19 | A batch was skipped under a published span, and others were failed and then `spanned` in one run. A span was taken that left a batch out. A wrong `from` could not be taken back past a cancelled span. |
| dd873cc | P3, P102 | A failed span was acknowledged again with its old statement. Spans stopped for good once they were turned off under a live one, also in a restored backup. |
| dd873cc | P14, P30 | 45 s of errors on packs failed true jobs as `witness_lost`, and dropped slices that were answered for. |
| dd873cc | P119, P71 | A leader that had lost its workers before its election kept the lead. |
| seed 935697 | P57 | A worker drained and left, as on a signal. No fault of the run had sent one, and the sender is unknown. |
| seed 953391 | P71 | Batches of the tenant with only spans stayed live for 91 to 99 s during the flood. Its spans go one at a time, and each took 4 to 10 s. The check used to excuse all tenants during an overload. Not repeated. |
| seed 735725 | P50, P54 | One file of a pack gave EIO, and the job was proved all the same. It had no receipt when the run ended, about 50 s later. Not repeated. |

The check's own mistakes on the way:

- It stopped at a skipped span, and so called the later batches uncovered. It also missed a batch that stays failed under a published span, which `doctor` showed.
- It first demanded a logged lie for each verdict on a lot. No rogue logged those, so the first four runs gave P36 alarms, which the table leaves out.
- Seed 913884 failed for judging no case of P54. A restore gives claims by design, so a run with disasters is no longer meant to test that.

## With early blame, recalled slices and a strained bucket, on 6ca3ce17

Somebody who wrote none of the service made these 21 runs, and [reviewed the changes](../reviews/last-changes.md). The machine's load was between 10 and 350.

- On 6ca3ce17, 9 runs had 60 minutes of faults or overload, 621,459 calls, 38,719 jobs, 691 faults, 36,106 verified proofs and 407 verdicts. No promise broke.
- Before that, 10 runs had 26 minutes on an unmerged build: b4f68905 with early blame. **P50, P54 and P117 broke in two of them,** by one bug. No proof was wrong, and no job was lost.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 9e9e329c | `--seed 277998 --minutes 0.7 --faults bad-blobs --only slice_of_a_lie` | 12,953 | 257 | 8 | 2 | 219 | 12 | none |
| 9e9e329c | `--seed 579516 --minutes 0.8 --faults bad-blobs --only slice_of_a_lie` | 32,189 | 999 | 4 | 2 | 838 | 20 | P54 (2), P117 (1) |
| unmerged | `--seed 419788 --minutes 4 --faults kill,terminate,depose,ambush --pace 2 --upgrade-from OLD` | 39,420 | 1,076 | 157 | 34 | 933 | 41 | none |
| unmerged | `--seed 729759 --minutes 4 --faults plain,staged --embedded --pace 3` | 23,738 | 913 | 127 | 14 | 795 | 28 | none |
| unmerged | `--seed 904164 --minutes 3 --cells 3 --faults plain,overload` | 50,239 | 4,055 | 53 | 31 | 3,890 | 33 | none |
| unmerged | `--seed 769944 --minutes 2.5 --faults bad-blobs,cheater --only slice_of_a_lie` | 35,829 | 1,210 | 6 | 2 | 1,024 | 28 | P50 (4), P54 (5), P117 (1) |
| unmerged | `--seed 181817 --minutes 1 --faults bad-blobs --only slice_of_a_lie` | 27,831 | 895 | 4 | 2 | 776 | 19 | P50 (1), P54 (5), P117 (1) |
| unmerged | `--seed 196819 --minutes 1.5 --faults overload` | 33,436 | 6,016 | 1 | 1 | 5,848 | 11 | none |
| unmerged | `--seed 977294 --minutes 3 --cells 2 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 2` | 31,264 | 661 | 22 | 14 | 574 | 25 | none |
| unmerged | `--seed 539408 --minutes 2.5 --faults one-member` | 31,525 | 1,250 | 15 | 1 | 1,068 | 29 | none |
| unmerged | `--seed 505772 --minutes 2 --seaweedfs --pace 2` | 20,488 | 507 | 54 | 10 | 429 | 12 | none |
| unmerged | `--seed 182104 --minutes 2.5 --faults slow-store,sitter,large-lie,slow-worker` | 22,471 | 576 | 14 | 2 | 478 | 24 | none |
| 6ca3ce17 | `--seed 132649 --minutes 8 --cells 3 --faults plain,overload` | 129,092 | 10,083 | 120 | 66 | 9,803 | 62 | none |
| 6ca3ce17 | `--seed 228256 --minutes 8 --faults staged` | 80,104 | 3,010 | 31 | 5 | 2,506 | 89 | none |
| 6ca3ce17 | `--seed 769944 --minutes 2.5 --faults bad-blobs,cheater --only slice_of_a_lie` | 30,969 | 727 | 10 | 3 | 646 | 33 | none |
| 6ca3ce17 | `--seed 567107 --minutes 9 --cells 2 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 1.5` | 78,927 | 1,555 | 71 | 34 | 1,322 | 33 | none |
| 6ca3ce17 | `--seed 365388 --minutes 8 --faults plain --pace 2 --upgrade-from OLD` | 64,203 | 2,085 | 198 | 30 | 1,755 | 57 | none |
| 6ca3ce17 | `--seed 448666 --minutes 6 --faults load` | 88,852 | 15,575 | 13 | 2 | 15,300 | 46 | none |
| 6ca3ce17 | `--seed 387692 --minutes 8.5 --embedded --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 2` | 48,652 | 1,723 | 109 | 20 | 1,422 | 50 | none |
| 6ca3ce17 | `--seed 688957 --minutes 5 --seaweedfs --faults plain,drill` | 45,504 | 1,489 | 99 | 17 | 1,266 | 22 | none |
| 6ca3ce17 | `--seed 975412 --minutes 5 --faults one-member` | 55,156 | 2,472 | 40 | 1 | 2,086 | 15 | none |

`OLD` has the programs of 9e9e329c. Seed 769944 was repeated once, after the fix. All other seeds are fresh.

### The failures

The two runs on 9e9e329c tried the new scene on a build that recalls no slice. In the first, the liar never lied about the damaged job, so the scene was changed. The second failed, as it should.

In seed 181817, [an audit waited 20 s for each damaged chunk](../bugs/audit-waits-for-each-chunk.md), so a verdict and some receipts had not come when the run ended. bba536d5 mends that.
Seed 769944 had the same late receipts. Its P117 shows nothing, since the scene then removed the liar before the recall.

### What was not judged

- **P89 and P107 with several cells.** No flood among plain faults had enough calm time. They were judged with one cell, in seeds 196819 and 448666.
- **P112, six times on 6ca3ce17.** The client stopped watching early, for a disaster or a scene.
- **One expectation in seed 977294.** Its record was deleted before anybody had read which.

The staged run on 6ca3ce17 did not draw a damaged cut key, a damaged pack with no lie, or P75's attack. No run had staged faults on embedded stores there.
Published work was lost only where the promises allow it: since the backup when every disk was destroyed, and under `restore --accept-loss`.

## With Noir, pay for lots and a budget for keys, on 1907ffe0

Somebody who wrote none of the service made these 14 runs, and repeated none. The machine's load was between 20 and 190.

- On 1907ffe0, eight runs had 60 minutes of faults or overload, 572,929 calls, 29,705 jobs, 571 faults, 27,277 verified proofs and 392 verdicts. No promise broke.
- On ab83db48, five commits earlier, six runs had 29 minutes. **P107 broke once.** No proof was wrong, and no job was lost.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| ab83db48 | `--seed 985190 --minutes 5 --cells 3 --faults plain,overload` | 112,407 | 10,697 | 92 | 52 | 10,443 | 35 | P107 (1) |
| ab83db48 | `--seed 464430 --minutes 5 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 1.5` | 45,622 | 957 | 55 | 14 | 797 | 34 | none |
| ab83db48 | `--seed 554591 --minutes 5 --faults load` | 64,513 | 11,283 | 17 | 1 | 11,079 | 25 | none |
| ab83db48 | `--seed 134000 --minutes 5 --faults plain,staged --pace 2` | 43,268 | 1,004 | 137 | 21 | 842 | 30 | none |
| ab83db48 | `--seed 784945 --minutes 5 --faults plain,staged --embedded --pace 2` | 38,294 | 1,831 | 143 | 19 | 1,562 | 56 | none |
| ab83db48 | `--seed 335476 --minutes 4 --faults one-member` | 44,006 | 1,851 | 29 | 1 | 1,541 | 19 | none |
| 1907ffe0 | `--seed 882683 --minutes 5 --cells 3 --faults plain,overload` | 87,897 | 6,622 | 85 | 66 | 6,413 | 34 | none |
| 1907ffe0 | `--seed 655486 --minutes 8 --pace 2` | 64,272 | 1,686 | 168 | 33 | 1,406 | 42 | none |
| 1907ffe0 | `--seed 429732 --minutes 7 --faults load` | 73,289 | 10,737 | 11 | 2 | 10,453 | 39 | none |
| 1907ffe0 | `--seed 685868 --minutes 7 --faults staged` | 56,716 | 2,271 | 11 | 3 | 1,861 | 52 | none |
| 1907ffe0 | `--seed 406170 --minutes 9 --cells 3 --faults plain,bucket-rollback,etcd-lost,backup,both-back` | 90,168 | 1,668 | 46 | 54 | 1,459 | 49 | none |
| 1907ffe0 | `--seed 749685 --minutes 8 --faults plain,bucket-rollback,etcd-lost,backup,both-back --embedded --pace 2` | 42,200 | 1,783 | 88 | 16 | 1,472 | 62 | none |
| 1907ffe0 | `--seed 533135 --minutes 8 --cells 2 --faults plain,drill` | 78,394 | 2,713 | 154 | 45 | 2,309 | 54 | none |
| 1907ffe0 | `--seed 246801 --minutes 8 --faults bucket-rollback,etcd-lost,backup,both-back` | 79,993 | 2,225 | 8 | 8 | 1,904 | 60 | none |

Seed 882683 had broken four promises on 04d9da7b, and ran with that commit's check, so with the same clients. All other seeds are fresh.
Their clients also send Noir batches, and leave gaps under `span --only`. On 1907ffe0 there were 342 proofs of Noir programs and 84 unproved receipts with lots.
A trial of those clients, `--seed 612489 --minutes 2 --faults kill --pace 0.3` on an unmerged build, broke nothing.

### The failure

In seed 985190, a job of a tenant with a reserved share took 10.9 s of calm time beside a backlog, against its target of 10 s.
One Garage node had been wiped and another restarted, and no cell could keep a leader until 27 s after the last fault. The job came 6 s later, 0.8 s into a new term.
Two workers logged its first requests within 14 ms of each other, 10.0 s after they had joined that term. All the rest took 1.6 s.
So the bucket that had just returned may have held reads of its inputs. That was not established. The likely cause, [a wait for workers who had gone](../bugs/new-job-waits-for-former-workers.md), was found later and mended in 8882c53f.

### What was not judged

- **P89 among plain faults.** In seed 882683 neither flood had enough calm time for a rate, so its pass does not show that the earlier fall is gone. In seed 985190 one flood had 41.2 proofs a second against 54.5 afterwards, where the limit is 40.9. With no plain faults, all three floods were faster than the busy phases around them.
- **P112, ten times.** Eight times the client stopped watching early, for a disaster or a scene. In seeds 985190 and 655486 the batch was last seen live after 50 and 70 s, too little of which was calm.
- **P77, once.** In seed 134000 a registration on the slow store had not ended after 212 s of plain faults.

Published work was lost only where the promises allow it: since the backup when every disk was destroyed, and under `restore --accept-loss`.

### Tests and documents that had changed

The changes to existing tests from a4579d19 to 1907ffe0 were read. None eases a fault test's limit, timing, workload or seed.

- A late seed of the simulator runs on, and still fails.
- The test of direct uploads now has one coordinator and a Garage that never syncs. Three tests of claims choose a worker whose answer was used. Four tests that compare times run alone. Their assertions are the same.
- The bound on waiting was weakened for the budget for keys, and its formula then restored. But a job may now first wait 30 s for keys, unless it has the earliest turn.
- A witness that waits for a span now counts twice towards the quota, and `span --only` may give a batch its own proof after all.

## Plain faults and overload together, on 04d9da7b

Somebody who wrote none of the service made one run, with a fresh seed, and did not repeat it. **Four promises broke.** The section above has this seed after their fixes. No proof was wrong, and no job was lost.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 04d9da7b | `--seed 882683 --minutes 5 --cells 3 --faults plain,overload` | 138,616 | 10,801 | 82 | 52 | 10,505 | 57 | P8 (1), P14 (2), P71 (1), P89 (1) |

| what broke | what the record shows |
|---|---|
| P14 | Two spans of proved batches failed as `inconsistent_witness`. Batch 191 only ever had a bad witness. It failed, was retried, and was published with the proof of batch 190, which has the same statement. By their sizes, both spans held 191, so its bad witness seems to have been kept and stacked. [The documents](../../docs/spans.md) say that a batch that repeats a statement is a span by itself. Each span was made again of its first half, and published within a second. |
| P8, P71 | A tenant that wants only spans had batch 205 fail just as its writes stopped. Batch 206 then stayed `queued` for 182 s, with no fault and an idle fleet, since no span passes a failed batch. It was `spanned` as soon as the tenant filled its gaps. Other tenants' batches behind a failure are proved meanwhile. Either the service or these two promises must change. |
| P89 | The second flood had 16.2 proofs a second in its calm time, against 54.3 afterwards. It began during a blackout, which ended 28 s before the flood did, and the busy phase before it had too little calm time for a rate. So this may be a slow recovery and not the overload. The cause was not established. |

The first overload had too little calm time for any rate. Disks are in memory, so there was no power cut. The plain faults gave one old disk, two empty ones and two blackouts. Rollbacks of a whole store do not go with overload, and were left out.

Three changes were also read, and not tested by themselves.

- ccc32177 gives `--spread` to the test of redone work. It is as strict: no assertion changed, and it still demands a redone line. It no longer uses the default placement.
- 8323d97c showed no way to lose a block. A check that succeeds, but was queued again meanwhile, keeps its count of errors. So `garage-node` may for a while take a peer to lack a block that it has.
- In 04d9da7b, a port that is still taken after ten seconds does not stop the script. It goes on, and may clear the folder under the old server, as it did before.

## With stacked batches, spans, lots, lending, shares and an autoscaler

A reviewer who wrote none of the service made these 18 runs, in this order. They had 545,420 calls, 25,050 jobs, 844 faults, 23,176 verified proofs and 697 verdicts.
The machine's load was between 20 and 510. "Unmerged" is a build of that feature before it joined the history, so those runs cannot be repeated on the same code.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 7e568a24 | `--seed 500942 --minutes 5 --cells 3 --faults bucket-rollback,etcd-lost,backup,both-back` | 52,835 | 847 | 5 | 19 | 729 | 58 | P61 (1) |
| 7e568a24 | `--seed 910497 --minutes 4 --cells 3 --pace 2` | 28,059 | 650 | 96 | 47 | 550 | 43 | none |
| 7e568a24 | `--seed 213602 --minutes 4 --faults plain,staged --pace 2` | 31,936 | 748 | 98 | 18 | 632 | 58 | none |
| 7e568a24 | `--seed 317683 --minutes 2 --cells 3 --faults overload` | 33,829 | 5,313 | 1 | 3 | 5,240 | 39 | none |
| spans, unmerged | `--seed 416075 --minutes 2 --pace 1.5` | 18,766 | 498 | 51 | 11 | 396 | 39 | none |
| autoscale, unmerged | `--seed 741665 --minutes 1.5 --cells 2 --faults kill,terminate` | 14,310 | 290 | 32 | 14 | 240 | 18 | none |
| 7e568a24 | `--seed 568669 --minutes 4 --faults plain,bucket-rollback,etcd-lost,backup,both-back --embedded --pace 2` | 17,102 | 635 | 62 | 12 | 531 | 58 | none |
| lots, unmerged | `--seed 303143 --minutes 2 --pace 2` | 15,585 | 380 | 43 | 8 | 314 | 17 | P14 (6), by a mistake of the checker |
| lending, unmerged | `--seed 890690 --minutes 3 --cells 3 --pace 1.5` | 26,115 | 426 | 50 | 34 | 370 | 33 | none |
| lots, unmerged | `--seed 811923 --minutes 2 --pace 2` | 13,212 | 417 | 55 | 10 | 343 | 32 | none |
| ba87261b | `--seed 887238 --minutes 4 --faults load` | 34,833 | 5,053 | 3 | 1 | 4,954 | 50 | none |
| shares, unmerged | `--seed 598131 --minutes 1 --faults overload` | 26,782 | 4,647 | 1 | 1 | 4,579 | 41 | none |
| 0d72e676 | `--seed 330624 --minutes 4 --cells 3 --faults plain,bucket-rollback,etcd-lost,backup,both-back` | 47,250 | 849 | 26 | 26 | 704 | 38 | none |
| 0d72e676 | `--seed 267123 --minutes 3 --faults plain,staged --embedded --pace 2` | 15,682 | 535 | 93 | 11 | 456 | 30 | none |
| 15ad5f0c | `--seed 698559 --minutes 3.5 --cells 2 --pace 2.5 --faults disk,blackout,everything,quorum,kill,full,drill` | 47,061 | 1,259 | 84 | 24 | 1,049 | 59 | P61 (8) |
| 7032c83a | `--seed 698559 --minutes 3.5 --cells 2 --pace 2.5 --faults disk,blackout,everything,quorum,kill,full,drill` | 36,504 | 720 | 80 | 24 | 609 | 42 | none |
| 020471fa | `--seed 474246 --minutes 1.5 --cells 3 --faults drill` | 26,275 | 880 | 0 | 3 | 751 | 22 | none |
| 522e1c54 | `--seed 489088 --minutes 6 --cells 3 --pace 1.5 --faults plain,bucket-rollback,etcd-lost,backup,both-back` | 59,284 | 903 | 64 | 56 | 729 | 20 | none |

Every run had stacked batches. From the second on they had up to 300 witnesses, and liars in lanes and selectors. Each other feature is used wherever the commit has it, so an older seed no longer gives the same batches.
In the runs on 15ad5f0c and 7032c83a, Garage was a trial build of the patch of b6389f3c. Later runs have that patch.

### The failures

| where | what broke | cause |
|---|---|---|
| 7e568a24, seed 500942 | P61 | A bug. A tenant retired a circuit 2.6 s into a backup, the leader deleted its shards, and `backup` exited with 1. Nothing was lost, but any tenant could make every long backup fail. Fixed in 7b860bc0. The run of drills on 020471fa then took four backups beside 29 retirements. |
| seed 303143 | P14 | The checker's mistake. Its clients had stated false public values on purpose, and it still took every `calculator_failed` for a broken promise. It now allows that code only for such a batch. The record was judged again, and held. |
| 15ad5f0c, seed 698559 | P61 | The checker's mistake. No `span` runs in a drill, so a tenant that wants only spans had queued batches, as documented. A drill now turns spans off, and each such batch must then be proved. The seed was repeated once. |

Seed 500942 had once [broken P64](../cells.md), and was repeated once after that fix. P64 held. Its clients now stack witnesses too, so the timing is not the same.
In seed 303143 no worker calculated a lot, since the check's workers had too little memory for a calculator. Most now have more.

### The simulator

Each sweep began at a fresh seed, and stops at its first failure.

| commit | `shardproof-lab simulate` | result |
|---|---|---|
| 7e568a24 | `--stacked --seeds 300`, from 316637403 and from 910655668 | held |
| 7e568a24 | `--scheme powers --seeds 1000`, from 145508980 and from 492335978 | held |
| 7e568a24 | `--stacked --cells 3 --seeds 300`, from 123561120 | held |
| 7e568a24 | `--stacked --cells 3`, from 408672872 | **no end** in that first seed |
| 7e568a24 | `--cells 4`, from 21846874 and from 285671645 | **no end** in seeds 21847663 and 285671871 |
| ba87261b | `--seeds 1000` from 850740478, and `--stacked --seeds 300` from 823143578 | held |
| 0d72e676 | `--cells 2 --scheme powers --seeds 600`, from 75073855 | held |
| 0d72e676 | `--cells 4`, from 811526974 | **no end** in seed 811527766 |
| 0d72e676 | `--stacked --cells 3`, from 51642604 | **no end** in seed 51642670 |
| 020471fa | `--cells 4 --seeds 1000`, from 306002597 | held |
| 020471fa | `--stacked --cells 3`, from 393889722 | **no end** in seed 393889738, which was not looked into |

- With four cells, one cell was never added. That was the simulator's mistake: it kept the lease of a founder that had stopped waiting, which etcd does not. With 331cd7d7 applied to 7e568a24, both seeds pass.
- Seed 408672872 has colluders with endless keys who choose who is asked. Its jobs advanced all along, and one had failed 13 attempts at the limit of 300 s.
  With a longer limit, tried only to find the cause, all jobs had ended by 786 s. The simulator's checker then reported convicts with no verdict, which was not looked into. **This is open,** and the limit is unchanged.
- In seed 811527766, jobs took 66 to 152 s while single workers kept moving between four cells, and six batches were left at the limit. Seed 51642670 looks alike. **This is open.**
- All three of those seeds still had no end at 020471fa.

### A slowdown outlasts the backlog

These are proofs a second. Each backlog peaked at about 1,500 jobs, and no call was refused.

| commit, seed | busy, before | flood | backlog | busy, after |
|---|---|---|---|---|
| 7e568a24, 317683, three cells | 37.3 | 55.1 | 48.6 | 20.2 |
| ba87261b, 887238 | 31.9 | 35.5 | 46.4 | 21.2 |
| shares, 598131 | 37.0 | 36.1 | 50.0 | 28.3 |

P89 holds. But the last phase was slower than the first in all three, as in the four runs of the next section, so that is not noise. In the first two, the median time to acknowledge also rose from about 0.35 s to 0.7 s.
That points to the stores, or to the check's own clients. b6389f3c mends a likely cause, in Garage's listings. In the third, a reserved tenant's slowest job took 3.3 s beside the backlog.

### Changes to existing tests

Somebody who wrote none of them read the changes from 7e568a24 to 522e1c54.

| change | as strict? |
|---|---|
| `crash_points.rs` repeats a point whose liar never lied (8f9f0966) | Yes. That batch must have no verdict and one challenge, and every point is still played with a liar. |
| The simulator ends a lease that nobody holds (331cd7d7) | Yes. |
| `a_newcomer_waits_behind_a_burst_but_not_behind_a_backlog` counts turns from the first (88f8ed51) | Nearly. The distances are pinned as before, and the first turn itself no longer is. |
| Five of the scheduler's known issues became ordinary tests | Yes, with the same limits. |
| The test of `expected_at` compares batches 19, 39 and 59 in place of the first three (89c799e8) | Yes, as far as a status can show. Its assertions are unchanged, and one such job takes under a millisecond. |
| The rest | They only add cases, or follow a change of name. |

### What was not shown

- No overload ran on the new Garage, so b6389f3c is not shown to mend the slowdown. Disks are in memory, so its shared transactions met no power cut here.
- 7c789d6e changed how lots are offered after the last run had begun, so no run has it.
- Stakes, judges and the relay take no part in the check. P108 to P110 rest on their authors' tests.
- The autoscaler's limits make machines come and go, and not the load. No run shows that it spares busy workers.
- Rogues do not log their lots, so for those P36 asks only that the convict has that habit. P37 still replays the evidence.
- `doctor` caught its five new cases, for P101 to P104. It has none for P105 to P107, and its older cases were not run again.

## With overload, from 80150ee to 38a6c7d

A reviewer who wrote none of the service made these 15 runs, in this order. They had 435,845 calls, 25,876 jobs, 405 faults, 22,044 verified proofs and 716 verdicts.
The machine's load was between 40 and 560, so the rates below compare only within a run.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 80150ee | `--seed 728246 --minutes 0.1 --faults overload` | 22,796 | 1,895 | 1 | 1 | 1,803 | 44 | none |
| 80150ee | `--seed 347065 --minutes 3 --faults load` | 45,810 | 2,348 | 9 | 1 | 823 | 42 | P8 (1), P71 (69), P89 (2); stopped by hand |
| 6e39667 | `--seed 441198 --minutes 5 --faults bucket-rollback,etcd-lost,backup,both-back` | 31,651 | 552 | 5 | 5 | 426 | 53 | none |
| 6e39667 | `--seed 100728 --minutes 5 --faults plain,staged` | 31,125 | 597 | 108 | 22 | 489 | 64 | none |
| 6e39667 | `--seed 256502 --minutes 4.5 --faults load` | 47,905 | 3,446 | 3 | 1 | 3,301 | 57 | P8 (1), P60 (5), P71 (2) |
| 6e39667 | `--seed 639289 --minutes 5 --faults plain,backup,bucket-rollback,etcd-lost,both-back --embedded --pace 2` | 18,654 | 578 | 74 | 15 | 486 | 74 | none |
| 6e39667 | `--seed 609746 --minutes 5.5 --faults load` | 66,926 | 3,643 | 9 | 1 | 3,549 | 61 | P8 (1), P71 (1), P88 (2) |
| 6e39667 | `--seed 189690 --minutes 1 --seaweedfs --pace 2` | 8,307 | 221 | 24 | 6 | 183 | 20 | none |
| 5d58f12 | `--seed 256502 --minutes 4.5 --faults load` | 33,022 | 3,956 | 9 | 1 | 3,836 | 62 | none |
| 5d58f12 | `--seed 639059 --minutes 3 --seaweedfs --pace 2` | 17,212 | 339 | 69 | 11 | 286 | 52 | none |
| 5d58f12 | `--seed 574878 --minutes 5 --faults plain,bucket-rollback,etcd-lost,backup,both-back` | 34,036 | 544 | 42 | 13 | 441 | 55 | none |
| 5d58f12 | `--seed 241407 --minutes 4 --faults overload` | 46,154 | 7,015 | 2 | 2 | 5,802 | 72 | P71 (1); stopped by hand |
| 5d58f12 | `--seed 231748 --minutes 3 --faults plain,staged --embedded --pace 2` | | | | | | | stopped in its set-up, to free the machine |
| 5d58f12 | `--seed 171080 --minutes 1.3 --faults large-lie,sitter,bad-blobs` | 11,813 | 306 | 17 | 5 | 261 | 17 | none |
| 38a6c7d | `--seed 343759 --minutes 2.7 --faults plain,backup,etcd-lost --pace 2` | 20,434 | 436 | 33 | 7 | 358 | 43 | none |

The clients now draw a circom circuit too, so a seed of an older section no longer gives the same batches. They sent JSON inputs from 5d58f12 on.

### Marks fill a small Garage

This is [fixed](../bugs/marks-fill-garage.md). It was the cause of all three failures after 80150ee: seed 256502 at 6e39667, and seeds 609746 and 241407. Nothing was lost, and no answer was wrong.

Each Garage node of the check has a disk of 1.5 GB. In each of those runs the disks were full after about five minutes, and proofs stopped.
The machine's load was not the cause. In seed 609746, Garage logged `No space left on device` for 331 s, and the batch that broke P88 took 332 s and ended in the same second.

| commit, seed | jobs | blocks on one node | of which marks | of which packs |
|---|---|---|---|---|
| 6e39667, 609746 | about 3,000 | 1,141 MiB | at least 683 MiB | 24 MiB |
| 5d58f12, 256502 | about 3,500 | 953 MiB | at least 574 MiB | 32 MiB |
| 5d58f12, 241407 | 7,015 | 1,347 MiB | at least 813 MiB | 56 MiB |

Blocks were sorted by their first bytes, so the count for marks leaves out each large mark's later blocks. Garage frees a deleted mark only after ten minutes.
Seed 256502 was repeated once, after the change to smaller marks, and held. Seed 241407 has two overloads in a row, and shows that this change only delays the failure. The check's disks were not enlarged.

### The rate under overload

These are proofs a second. Each backlog peaked at about 1,500 jobs.

| commit, seed | busy, before | flood | backlog | busy, after |
|---|---|---|---|---|
| 80150ee, 347065 | 14.1 | 3.4 | 0.5 | not reached |
| 6e39667, 256502 | 16.2 | 12.2 | 21.0 | 15.7 |
| 6e39667, 609746 | 22.4 | 19.1 | 19.8 | 13.6 |
| 5d58f12, 256502 | 24.2 | 20.3 | 22.6 | 14.2 |
| 5d58f12, 241407 | 18.8 | 17.6 | 24.0 | 15.9 |

So P89 finds the collapse at 80150ee, and holds afterwards. But in all four later runs the flood's rate was 6% to 25% below the rate before it, and the last phase was slower than the first.
P89 compares with the lower busy rate, so it would miss a slowdown that outlasts the backlog. A quiet machine must show whether these are noise.

The scene's first version, in seed 728246, passed at 80150ee. It offered three times the busy rate for 20 s, and the backlog reached only 347 jobs.
Its busy rate was also a third below the fleet's, because batches queued behind the busiest tenant's own calls. The flood now lasts until 1,500 jobs wait, and from 6e39667 on the busy phases offer only to tenants that are not sending.
P71's limit of 90 s leaves out the flood and its backlog, since overload may delay jobs. That was decided before any run had failed.

### What was not shown

- No flood filled a tenant's queue, so only delay was seen, and no refusal.
- The leader was killed at the peak only in seed 241407. Proofs resumed within ten seconds, but the disks filled before that scene could be judged.
- 38a6c7d had one short run, with no staged or `load` faults. The embedded stores were checked only at 6e39667.
- `doctor` caught all seven new cases, for P87 to P92. A pass over the older cases was stopped after P64, and had missed none.

## With the fixes

20 runs had 108.2 minutes of faults, 647,721 calls, 13,372 jobs, 1,399 faults, 11,236 verified proofs and 945 verdicts. They are in order of time.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| f02998d | `--seed 12 --minutes 3 --faults slow-store,bad-blobs` | 22,782 | 632 | 9 | 4 | 528 | 39 | none |
| c116e60 | `--seed 90420 --minutes 6 --pace 2` | 37,389 | 794 | 149 | 32 | 660 | 60 | P30 (2) |
| c116e60 | `--seed 25 --minutes 12 --faults blackout,everything,quorum --pace 2` | 68,949 | 180 | 124 | 28 | 165 | 23 | P9 (3) |
| 093715e | `--seed 70203 --minutes 5 --faults hostile,bad-blobs` | 42,037 | 1,196 | 28 | 5 | 1,007 | 86 | none |
| 093715e | `--seed 70201 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back` | 42,354 | 879 | 6 | 6 | 733 | 39 | P7 (20), P15 (18) |
| 093715e | `--seed 70202 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back --embedded` | 25,903 | 991 | 7 | 8 | 825 | 53 | P7 (17), P15 (17) |
| 093715e | `--seed 70205 --minutes 5 --faults plain,hostile,bad-blobs --embedded` | 20,240 | 807 | 129 | 16 | 663 | 60 | none |
| 093715e | `--seed 70204 --minutes 5 --faults plain,large-lie,sitter --pace 2` | 35,980 | 642 | 136 | 25 | 525 | 27 | P41 (2), P44 (2) |
| 7702f26 | `--seed 70206 --minutes 6 --faults plain,backup,both-back,etcd-lost` | 42,296 | 747 | 39 | 13 | 638 | 67 | none |
| 7702f26 | `--seed 70207 --minutes 4 --faults plain,drill --pace 1.5` | 24,206 | 548 | 101 | 22 | 462 | 50 | none |
| 7702f26+ | `--seed 90420 --minutes 6 --pace 2` | 34,221 | 748 | 147 | 35 | 633 | 86 | none |
| de6a5e5 | `--seed 70208 --minutes 2.8 --faults large-lie,sitter` | 24,489 | 657 | 42 | 8 | 539 | 40 | none |
| de6a5e5 | `--seed 70209 --minutes 2.8 --faults plain,large-lie --embedded --pace 2` | 9,325 | 259 | 93 | 13 | 217 | 18 | none |
| b301047 | `--seed 70301 --minutes 6 --faults plain,staged` | 33,592 | 625 | 107 | 19 | 538 | 68 | none |
| b301047 | `--seed 70302 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back` | 45,633 | 949 | 7 | 7 | 795 | 63 | none |
| b301047 | `--seed 70304 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back --embedded` | 25,832 | 1,088 | 7 | 7 | 928 | 34 | none |
| b301047 | `--seed 25 --minutes 12 --faults blackout,everything,quorum --pace 2` | 61,698 | 116 | 120 | 31 | 115 | 30 | none |
| b301047 | `--seed 70303 --minutes 6 --faults plain,staged --embedded` | 22,986 | 723 | 132 | 19 | 602 | 57 | none |
| b301047 | `--seed 70306 --minutes 0.3 --faults slow-store` | 7,563 | 211 | 1 | 1 | 181 | 14 | none |
| b301047 | `--seed 70305 --minutes 2.3 --faults hostile,bad-blobs,sitter` | 20,246 | 580 | 15 | 4 | 482 | 31 | none |

Five more runs were made on c3573e9, the last of those steps. Their records are gone. Together they had 125,378 calls, 2,744 jobs, 336 faults and 2,309 verified proofs.
`--seed 90420 --minutes 6 --pace 2` broke P30 once. Seeds 960577, 509952, 780151 and 624732 held.

### The failures

| where | what broke | cause |
|---|---|---|
| c116e60, seeds 25 and 90420 | P9, P30 | A deposed leader answered about uploads, and a fourth upload pushed out one with slices. Both were fixed before 093715e. These are the two seeds with which etcd once stopped for good: it came back each time. |
| 093715e, seeds 70201 and 70202 | P7, P15 | New. While the bucket took no writes, a list of jobs ended before the first one with a change that no mark held, so acknowledged jobs seemed to be gone. The P15 cases follow from that. Since b301047 such a list is refused as `unavailable`. |
| 093715e, seed 70204 | P41, P44 | A challenge left before a large barrier's replies were stored, so a crash freed the liar. That was fixed before de6a5e5. |

Among plain faults, a staged fault's expectation is not judged if too little of its time was calm. That happened once in seed 70204, and once in seed 70301, where a registration on the slow store
had not ended after 220 s of plain faults. Alone, in seed 70306, it took 61 s.

### Changes to the checker after a run

- Seed 70201 also showed one case of P50, which was the checker's mistake. The receipt was there, under a twin whose number had been used before a rollback. The checker allowed for that only after a restore. That record was judged again.
- A witness that is lost together with etcd is no longer excused, and only stores that went back together may need `restore --accept-loss`. Both hold for all the runs of disasters above.

## An independent tester's runs on b5fd84c

19 runs had 103.2 minutes of faults, 571,054 calls, 12,830 jobs, 2,102 faults, 10,839 verified proofs and 2,976 verdicts. The machine's load was often over 100.
Eleven had faults that the tester added, and that the project's check does not have: power cuts on ext4, jumps of the clock, no file descriptors, flipped bits in caches and blocks, hung disks, etcd's maintenance, a faulty proxy before S3, and seven liars.
Those that refuse writes spared evidence, so that the first failure below would not hide others.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| b5fd84c | `--seed 81002 --minutes 6 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 2` | 38,571 | 573 | 60 | 17 | 493 | 93 | none |
| b5fd84c | `--seed 81001 --minutes 5 --pace 2` on the review's first version of the check | 30,481 | 680 | 112 | 21 | 569 | 95 | none |
| b5fd84c | `--seed 81003 --minutes 5 --faults plain,staged --embedded --pace 2` | 23,007 | 599 | 137 | 16 | 459 | 66 | P8 (1), P50 (19), P54 (5), P60 (2), P71 (8) |
| b5fd84c | `--seed 82001 --minutes 5 --faults clock,nofile,rot,etcdadmin,slow,stutter,kill,depose --pace 2` with added faults | 30,792 | 911 | 78 | 6 | 764 | 125 | none |
| b5fd84c | `--seed 81004 --minutes 6 --faults plain,staged --pace 1.5` | 34,900 | 342 | 163 | 31 | 282 | 46 | none |
| b5fd84c | `--seed 81005 --minutes 6 --faults plain,drill --pace 3` | 29,487 | 478 | 141 | 29 | 399 | 83 | none |
| b5fd84c | `--seed 82002 --minutes 5 --faults power,kill,pause,partition,depose --pace 1.5` with added faults | 25,399 | 390 | 113 | 21 | 336 | 46 | none |
| b5fd84c | `--seed 82003 --minutes 5.2 --faults one-member` with added faults | 38,370 | 1,249 | 11 | 1 | 1,047 | 77 | none |
| b5fd84c | `--seed 81006 --minutes 5 --faults plain,bucket-rollback,etcd-lost,backup,both-back --embedded --pace 2` | 18,226 | 641 | 65 | 9 | 519 | 76 | none |
| b5fd84c | `--seed 82004 --minutes 5 --faults flaky,fleet,nofile,drought --embedded --pace 3` with added faults | 20,288 | 659 | 125 | 1 | 586 | 367 | P57 (2) |
| b5fd84c | `--seed 82005 --minutes 5 --faults flaky,fleet --embedded --pace 6` with added faults | 25,253 | 539 | 163 | 1 | 531 | 579 | none |
| b5fd84c | `--seed 81007 --minutes 6 --faults staged` | 38,701 | 1,213 | 22 | 4 | 1,034 | 86 | none |
| b5fd84c | `--seed 82006 --minutes 4 --faults power,kill --embedded --pace 3` with added faults | 10,636 | 189 | 155 | 23 | 154 | 39 | none |
| b5fd84c | `--seed 82007 --minutes 6 --faults s3,fleet --pace 4` with added faults | 34,402 | 762 | 148 | 1 | 618 | 481 | none |
| b5fd84c | `--seed 82008 --minutes 6 --faults s3,depose,kill,zombie --pace 2` with added faults | 28,431 | 537 | 159 | 32 | 445 | 216 | none |
| b5fd84c | `--seed 82009 --minutes 6 --faults power,clock,rot,stutter,slow,etcdadmin,blackout,disk,partition,quorum,drill --pace 1.5` with added faults | 33,716 | 713 | 90 | 14 | 609 | 89 | none |
| b5fd84c | `--seed 82010 --minutes 6 --faults s3,kill,zombie,etcd-lost,bucket-rollback,both-back,backup --pace 2` with added faults | 39,029 | 593 | 67 | 16 | 490 | 181 | P44 (1) |
| b5fd84c | `--seed 82011 --minutes 5 --faults flaky,fleet,hostile,bad-blobs,sitter --embedded --pace 2` with added faults | 31,287 | 1,053 | 145 | 4 | 939 | 115 | none |
| b5fd84c | `--seed 81008 --minutes 6 --faults full,drought,large-lie,bad-blobs --pace 3` | 40,078 | 709 | 148 | 15 | 565 | 116 | none |

| where | what broke | cause |
|---|---|---|
| seed 81003 | P8, P50, P54, P60, P71 | New. One write of evidence failed on a full disk, and blame and receipts stood still for the rest of the term. Fixed in a03a4f7. |
| seed 82004 | P57 | One of the lab's rogues ran out of file descriptors, and panicked. No coordinator or honest worker did. |
| seed 82010 | P44 | The checker's mistake, [since mended](../bugs/checker-misses-a-destroyed-verdict.md). The leader's log has the verdict before the second challenge, but every disk was destroyed before a client had read it. |

Another tester ran the check three times with etcd over TLS (86,172 calls), and every promise held. Three runs across the upgrade from 5b42e6e (35,748 calls) broke P34 before the coordinators were upgraded, and P31 for the setup's id, whose change is in the changelog.

## Another tester's runs on 61c72ef

12 runs had 61 minutes of faults, 334,434 calls, 6,837 jobs, 759 faults, 5,689 verified proofs and 533 verdicts. No promise broke.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 61c72ef | `--seed 987430 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back --embedded` | 25,587 | 1,007 | 7 | 7 | 813 | 41 | none |
| 61c72ef | `--seed 90420 --minutes 6 --pace 2` | 34,986 | 681 | 143 | 32 | 594 | 64 | none |
| 61c72ef | `--seed 943844 --minutes 6 --faults bucket-rollback,etcd-lost,backup,both-back` | 45,464 | 1,010 | 7 | 7 | 834 | 47 | none |
| 61c72ef | `--seed 626230 --minutes 6 --faults plain,staged --embedded` | 18,713 | 710 | 125 | 16 | 574 | 73 | none, but the run failed with an error of the harness |
| 61c72ef | `--seed 993627 --minutes 6 --faults plain,staged` | 28,984 | 367 | 115 | 33 | 304 | 52 | none |
| 61c72ef | `--seed 526256 --minutes 4 --pace 2` on the review's first version of the check | 21,997 | 392 | 88 | 13 | 341 | 50 | none |
| 61c72ef | `--seed 252400 --minutes 4 --faults plain,drill --pace 1.5` | 25,754 | 527 | 97 | 18 | 448 | 47 | none |
| 61c72ef | `--seed 25 --minutes 12 --faults blackout,everything,quorum --pace 2` | 62,399 | 179 | 121 | 28 | 174 | 24 | none |
| 61c72ef | `--seed 700012 --minutes 1 --faults sitter --embedded` | 7,907 | 325 | 10 | 1 | 258 | 21 | none, but the run failed with an error of the harness |
| 61c72ef | `--seed 700011 --minutes 3 --faults slow-store,sitter,large-lie` | 17,151 | 441 | 7 | 2 | 342 | 21 | none |
| 61c72ef | `--seed 700013 --minutes 2 --faults backup,both-back --embedded` | 11,055 | 471 | 3 | 3 | 405 | 33 | none |
| 61c72ef | `--seed 700005 --minutes 5 --faults plain,backup,both-back,etcd-lost,bucket-rollback` | 34,437 | 727 | 36 | 10 | 602 | 60 | none |

A further tester ran `--seed 83117 --minutes 5 --faults plain,staged --embedded --pace 2` on c74e6c3: 13,450 calls, 469 jobs, 126 faults, 389 verified proofs and 58 verdicts. No promise broke.

- In seeds 626230 and 700012, the check read half a line of a rogue's growing log, and one scene ended in an exception. So the first did not judge P69. c74e6c3 mends that.
- In seed 993627, a registration on the slow store had not ended after 211 s of plain faults, and P77 was not judged for it, since too little of that time was calm. Without plain faults, in seed 700011, it took 67 s.
- In seed 252400, one of 13 backups failed with an error, as Garage refused its connection during the faults. The other 12 were restored.
- Work was lost only where the promises allow it: since the backup when every disk was destroyed, and under `restore --accept-loss` after both stores had gone back and been refused.
- Seeds 700005, 700011, 700012 and 700013 were chosen by hand, for what the runs before them had left out. No run was repeated.

## A third tester's runs on ce36935

14 runs had 66 minutes of faults, 398,451 calls, 7,652 jobs, 1,326 faults, 6,276 verified proofs and 1,555 verdicts. No run was repeated.
Seven had faults or shapes that the tester added: damaged blobs of journals, a bucket that refuses only some writes, more kinds of liar, circuits of 1 to 256 chunks, and a worker of 5b42e6e. Three more ended in their set-up, by a mistake in those additions.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| ce36935 | `--seed 790659 --minutes 6 --faults plain,staged --pace 2` | 27,841 | 243 | 153 | 26 | 196 | 51 | none |
| ce36935 | `--seed 112814 --minutes 6 --faults plain,staged --pace 3 --embedded` | 18,964 | 555 | 187 | 13 | 435 | 74 | none |
| ce36935 | `--seed 669485 --minutes 5 --faults plain,bucket-rollback,etcd-lost,backup,both-back --embedded --pace 2` | 11,427 | 413 | 42 | 10 | 348 | 46 | none |
| ce36935 | `--seed 134973 --minutes 6 --faults staged` | 53,239 | 1,359 | 18 | 3 | 1,078 | 118 | P77 (1) |
| ce36935 | `--seed 731204 --minutes 3 --faults journals --embedded --pace 3` with added faults | 9,738 | 75 | 257 | 29 | 67 | 83 | P54 (3) |
| ce36935 | `--seed 210832 --minutes 6 --faults staged --embedded` | 36,923 | 1,601 | 57 | 10 | 1,297 | 89 | P37 (2), P60 (1) |
| ce36935 | `--seed 845121 --minutes 4 --faults bucket-rollback` with added faults | 30,829 | 596 | 4 | 5 | 512 | 96 | none |
| ce36935 | `--seed 103385 --minutes 5 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 3` with added faults | 50,559 | 245 | 56 | 15 | 208 | 239 | none |
| ce36935 | `--seed 581923 --minutes 4 --faults flaky,fleet,kill,full --embedded --pace 5` with added faults | 25,917 | 193 | 138 | 17 | 175 | 211 | none |
| ce36935 | `--seed 286443 --minutes 5 --faults bucket-rollback,etcd-lost,backup,both-back` | 37,043 | 774 | 5 | 5 | 648 | 39 | none |
| ce36935 | `--seed 370743 --minutes 5 --faults plain,drill,bad-blobs,large-lie --pace 5 --embedded` with added faults | 23,165 | 185 | 179 | 20 | 157 | 189 | none |
| ce36935 | `--seed 799998 --minutes 4 --faults s3,kill,zombie,depose,drill --pace 3` with added faults | 34,302 | 152 | 105 | 21 | 125 | 216 | none |
| ce36935 | `--seed 547729 --minutes 4 --faults plain,hostile --pace 2 --embedded` with added faults | 12,593 | 436 | 105 | 14 | 345 | 57 | none |
| ce36935 | `--seed 802132 --minutes 3 --faults one-member` | 25,911 | 825 | 20 | 1 | 685 | 47 | P58 (1) |

| where | what broke | cause |
|---|---|---|
| seed 210832 | P37, P60 | New. A copy that gave errors held each read for 20 s, though the other copy was sound. Fixed in b5254ec. |
| seed 731204 | P54 | New. A damaged blob of a journal dropped a barrier's lines from the receipt. Fixed in 81a0592. |
| seed 134973 | P77 | The whole machine stood still for 126 s during that registration. Another cluster's record has the same gap. |
| seed 802132 | P58 | The checker's mistake, mended in 80cc7d2. Rival uploads pushed a call out, as the API allows, and the checker blamed the member that was cut off. |

## Runs after the fixes to those

Somebody who wrote none of the fixes made 9 runs, with 34 minutes of faults, 189,513 calls, 4,913 jobs, 811 faults, 4,104 verified proofs and 633 verdicts. No promise broke.
Seeds 210832 and 731204 repeat the two failures above, once each. Six earlier starts were stopped within a minute, unjudged, because a slip had started too many at once.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| dc8f4f5 | `--seed 210832 --minutes 6 --faults staged --embedded` | 29,927 | 1,554 | 57 | 10 | 1,283 | 106 | none |
| dc8f4f5 | `--seed 792260 --minutes 4 --faults plain,bucket-rollback,etcd-lost,backup,both-back --embedded --pace 2` | 17,857 | 640 | 65 | 13 | 532 | 70 | none |
| dc8f4f5 | `--seed 731204 --minutes 3 --faults journals --embedded --pace 3` with added faults | 14,720 | 108 | 257 | 27 | 97 | 143 | none |
| dc8f4f5 | `--seed 443986 --minutes 5 --faults plain,staged --pace 2` | 30,744 | 529 | 117 | 23 | 430 | 58 | none |
| dc8f4f5 | `--seed 166661 --minutes 4 --faults plain,bucket-rollback,etcd-lost,backup,both-back --pace 3` | 30,260 | 425 | 55 | 13 | 355 | 75 | none |
| dc8f4f5 | `--seed 515323 --minutes 4 --faults plain --pace 2` | 22,988 | 410 | 102 | 18 | 343 | 70 | none |
| 5b84222 | `--seed 573510 --minutes 3 --faults bucket-rollback,etcd-lost,backup,both-back --pace 2` | 23,272 | 571 | 3 | 4 | 498 | 29 | none |
| 5b84222 | `--seed 318598 --minutes 3 --faults plain,staged --embedded --pace 3` | 11,768 | 375 | 102 | 14 | 314 | 49 | none |
| 5b84222 | `--seed 873761 --minutes 2 --faults plain --embedded --pace 3` | 7,977 | 301 | 53 | 7 | 252 | 33 | none |

## Before the fixes

In 20 earlier runs, the plain faults and the disasters had broken P8, P9, P21, P30, P34, P60, P63, P64 and P65 at 5b42e6e. The runs below show that each staged fault finds its bugs there too.
`doctor` spoiled the record of seed 70101 in 73 ways, and the checker named the right promise each time.

Seeds 1 to 10 ran while the staged faults were being written. In seeds 7, 9 and 10 the fleet did not stay busy beside the sitting worker, and seed 11 has the scene that mends that.
Seed 8 was stopped because its last reading of a damaged archive had no end. That now gives up after three minutes, and reports P60.

| commit | `scripts/check-promises` | calls | jobs | faults | terms | proofs verified | verdicts | broken (cases) |
|---|---|---|---|---|---|---|---|---|
| 5b42e6e | `--seed 70101 --minutes 4 --pace 2` | 22,488 | 504 | 88 | 19 | 422 | 63 | P30 (1), P34 (242) |
| 5b42e6e | `--seed 1 --minutes 1.5 --faults large-lie,sitter` | 22,313 | 501 | 18 | 4 | 398 | 21 | P34 (55), P41 (3), P44 (3), P69 (1), P71 (1) |
| 5b42e6e | `--seed 2 --minutes 1.5 --faults slow-store` | 24,296 | 511 | 1 | 1 | 438 | 54 | P34 (7), P77 (1) |
| 5b42e6e | `--seed 3 --minutes 3 --faults hostile --embedded` | 13,145 | 371 | 5 | 1 | 288 | 41 | P74 (2), P75 (801) |
| 5b42e6e | `--seed 4 --minutes 0.7 --faults bad-blobs --only pack` | 49,040 | 1,172 | 6 | 3 | 950 | 74 | P8 (1), P21 (1), P34 (9), P54 (2), P60 (1), P71 (2), P76 (2) |
| 5b42e6e | `--seed 5 --minutes 0.7 --faults bad-blobs --embedded --only cut_key copies` | 18,511 | 48 | 2 | 1 | 17 | 4 | P8 (1), P60 (5), P76 (1) |
| 5b42e6e | `--seed 6 --minutes 2 --faults hostile --only unread_refusals one_slice_named_often flood_of_reads dear_witnesses poisoned_packs` | 26,625 | 229 | 3 | 3 | 150 | 18 | P8 (1), P34 (18), P71 (42), P72 (2), P73 (2) |
| 5b42e6e | `--seed 7 --minutes 1.5 --faults slow-store,large-lie,sitter --embedded` | 8,943 | 398 | 20 | 4 | 332 | 11 | P41 (2), P44 (2) |
| 5b42e6e | `--seed 8 --minutes 1 --faults hostile,bad-blobs --only unread_refusals flood_of_reads copies` | 70,744 | 426 | 5 | 3 | 370 | 31 | P21 (1), P34 (39), P72 (2), P73 (2); stopped by hand |
| 5b42e6e | `--seed 9 --minutes 1.2 --faults sitter --embedded` | 7,249 | 327 | 8 | 1 | 270 | 12 | none |
| 5b42e6e | `--seed 10 --minutes 1.2 --faults sitter --embedded` | 9,241 | 402 | 10 | 1 | 342 | 14 | none |
| 5b42e6e | `--seed 11 --minutes 1.2 --faults sitter --embedded` | 10,306 | 465 | 2 | 1 | 367 | 5 | P69 (1), P71 (1) |
