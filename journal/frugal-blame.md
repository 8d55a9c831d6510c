# What a liar costs the leader

One fresh identity claimed every chunk, answered zeros at once, and took 109 of 128. The leader replayed them all, at the cost of a
whole proof. The aim: at most 15% of a clean job's worker CPU, however many chunks the liar has. All figures are single runs on a
machine with a load average of 35 to 65.

## What was done

**One false reply convicts.** Chunks that fail a check are replayed in waves, in which no worker appears twice, and none that is
convicted. Malformed answers and refusals follow the same rule: one trial at a time for a worker in a run.

**The evaluation check is skipped** once a liar is found, and otherwise the fleet does it. The repeated step is an ordinary barrier with one
replica, whose first seat is filled from the journal. So drawing, hedging and settling a disagreement needed no new code.

The old way is still there, as the *thorough* blame of the fourth attempt on. It is the "before" below.

## What came of it

CPU seconds of the blame and replay tasks alone, with proving driven by scripted workers in one process. `random`, 32 chunks, PST:

| the liar | 2^20 before | after | 2^22 before | after |
|---|---:|---:|---:|---:|
| none: the workers' CPU for the job | 7.87 | | 29.4 | |
| garbage in 27 chunks | 3.66 (47%) | 0.40 (5%) | 13.45 (46%) | 0.81 (3%) |
| garbage in one | 0.48 | 0.20 | 2.04 | 0.49 |
| another witness in one | 0.48 | 0.26 | 2.07 | 0.63 |
| malformed answers in 27 | | 0.09 | | 0.36 |

Empty cells were not measured. On real processes, with 8 workers on 8 cores, `blame_cpu_share` of the benchmark. It counts all that a
spoiled job costs the coordinator beyond a clean one, the second attempt and the keys sent to a new identity included:

| scenario | 2^20 before | after | 2^22 before | after |
|---|---:|---:|---:|---:|
| `grab`, 3 jobs | 87% | 18% | 98% | 14.6% |
| `cheater` with `other-witness`, 1 job | 18% | 12% | 22% | 16% |

Those are under the earlier scheduler, which gave a stranger nearly every chunk. By that upper bound 2^20 missed the 15%, and 2^22 barely met it.
Under the scheduler that caps a stranger's share, `grab` at 2^22 gave 8.7% over 2 jobs, at a load average of 90. We did not profile what makes up the difference between the tables.
Asking the fleet did not shorten blame here: 0.39 s against 0.51 s at 2^20, and 2.7 s against 2.5 s at 2^22. It moves the work, which matters only when the fleet is
much larger than the leader.

## Where to rewind to

The convict's other chunks are not replayed, so nobody knows where they first went wrong.

| option | why not |
|---|---|
| To the lie that was replayed | The liar lies earlier in another chunk, and spoils a second attempt. |
| To the convict's first answer, asking every chunk again | A false opening would cost a whole proof, and honest work would be paid twice. |
| **The same, keeping other answers while the challenges are the same** | Chosen. |

These were argued, and only the last was built. Its price: a liar with several chunks that lies only in its opening now costs the fleet
those chunks from the start, where the leader used to replay them. It has a gain that we had not looked for. What is kept is in the run's record, so a leader that dies
just after a rewind no longer lets liars spoil that step again.

Frugal blame does not pass a barrier for good, since the convict's chunks may go to another liar. That is why it ends after three attempts.
The limit on attempts went from twelve to fifteen, to leave as many thorough ones as before.

A first plan tried every worker who had touched a suspect chunk. A liar who spoils the first step of each chunk and hands it back then has the leader replay one
chunk for every honest worker. So a convict's lie explains a chunk, and only one chunk in 32 gets a second look. The [audit](unvouched-work.md) keeps the rest from being paid.

## What is left

- Finding the false openings still takes a pairing check for each false chunk, which is most of the 0.2 s between one chunk and 27. Checking one chunk of each worker first would bound it.
- Each convict costs a replay, so many identities with one chunk each cost as much as ever. Only the scheduler and the market's stake limit them.
- Workers who say that they cannot get a chunk's inputs make the leader compute it, and sign nothing false.
- The repeated step has no line in the receipt.

## The steps of blame

**A malformed answer, a refusal, or two answers to one request are replayed at once.** Meanwhile that worker's other chunks go back to the fleet. While 256 replays wait, workers with no verified work get no new requests.
Each replay is recorded until it is done, so the next leader takes it over. A circuit is paused while 512 of its tenant's replays wait for damaged keys.

**When a proof fails,** every chunk gets two cheap checks that read none of its inputs: its opening, and its own sum-check. A proof also counts as failed if a chunk's helper sums do not fit its first round. Once a verdict is durable, the run goes back to the first wrong barrier. It keeps the other answers for as long as the challenges come out the same.

**A false round, table or fold usually shows sooner,** since the leader makes the verifier's checks as the proof grows. It then replays the suspects' chunks, if they are at most four, or later as many as one liar is allowed, and no attempt has been cut short this late. If no lie is older than the previous barrier, the attempt ends there. Answers to the one false challenge are [paid as `redone`](../docs/market.md#pay).

**A verdict reaches the convict's other runs at their next barrier.** Each that is in its first attempt replays the convict's chunks, if they are at most four. If one is false, the attempt ends there. The answers that this discards have no openings, so they are only sampled before they are paid.

A convict's answers are dropped, unless replay or a verified proof has shown them true. So one key spoils at most one attempt of each run. The leader replays at most four chunks for each liar, or eight in a large run, and the fleet redoes the rest.

Most failures are one liar's, so **the first failure is handled cheaply:**

1. The leader replays up to four chunks that failed a check, each from different workers. If the lie was at the last barrier, and the convict has few chunks, the leader finishes the proof itself, which is no new attempt.
2. The run goes on. Other suspects get no work while the leader replays one chunk of each.
3. If no chunk fails a check, a worker may have run correctly on another witness. One cheap step reveals that, so a second worker repeats it for each chunk, and the leader replays any disagreement.
4. If that convicts nobody, the leader tests every chunk's wires and first round itself. For this, coordinators keep each circuit's shards on disk, if they fit in half of `--key-cache-size`. If all are true, the job fails as `inconsistent_witness`.

**Later failures are handled thoroughly:**

1. The leader replays chunks that failed a check, until each one left has a convict among its signers.
2. At the second failure it also tests every other chunk's wires.
3. A false helper column can pass both checks, but the helpers' sums then do not cancel. In that case the leader tests every chunk's first round too.
4. If no lie explains such sums, the leader computes them itself. If they are true, the job fails as `inconsistent_witness`.

A lie can hide behind a convict's in the same chunk, so [the audit](../docs/market.md#work-that-no-proof-vouches-for) checks such chunks again before the receipt.
