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
