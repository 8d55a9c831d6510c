*Partly replaced by [one pack](one-pack.md) and [bodies only in doubt](bodies-only-in-doubt.md). The changes to Garage stand.*

# Fewer and cheaper PUTs

**The problem.** One cell at 3.9 stacked batches a second kept each Garage node at 1.1 cores. A job of 39 chunks made 34 PUTs: 10.3 of replies, 9.4 of slices, 8.6 marks, 4 for the archive and 2 of its proof.
They weigh 9 MB, which is about 0.2 of the 0.85 core-seconds that the three nodes spent on it. So the count matters more than the bytes.

## In Garage

- A PUT waited for four synced rounds: its trace, an empty version, its blocks, and its last row. The first three are now one. The last row still waits until most nodes have the blocks.
- Writing or reading a block woke another thread ten times or more, and now does so once.
- Only the first row of a shared transaction starts a thread.

With `scripts/time-garage` on a busy machine, a PUT of 100 KiB among 32 took the nodes 7.0 to 7.2 ms of CPU, against 9.6 to 11.5. Such a GET took 0.5 ms, against 1.5.

We did not time the three apart.

| lost | why |
|---|---|
| The writer waits 0.4 or 1 ms for more rows | A lone PUT of 100 KiB took 16.8 to 19.1 ms of CPU, against 16.3 to 18.3, on a busy machine. It was one line, and has no commit. |
| One round, with the last row beside the blocks | Not built. A repeated PUT could then [leave a blob on one node](bugs/version-is-deleted.md). |

## In the coordinator

**Packs.** They went further apart only while uploads overlapped, which short ones seldom do. An upload now counts for two seconds. In virtual time, uploads of 0.4 s that follow each other write at most five packs each. A lone upload is as before.

**Replies in their record lost.** In a stacked batch of `payments`, a reply has 440 to 1,270 bytes at every barrier but `table` and `fold`. In eb0e5432 such replies rode in their record up to 64 KiB in all, where the limit for 39 chunks is 19 KiB.
Those sizes are of chunks of 256 rows, and from them we expected to save eight PUTs. With `scripts/barrier-waits` on small stacked jobs of about 31 chunks, one run each, the replies took 4.4 PUTs where they took 7.9. Marks grew from 0.14 to 0.36 MB a job.
With 156 chunks it can save next to nothing. We counted no full-size job.
It was taken out, since every barrier waits for those marks. In the simulator, a clean fleet with 64 chunks also did 1 to 5% more work than at 9e9e329c, and a timed test failed.

## Not done

- The archive's and the proof's PUTs are as they were. No barrier waits for them, and pages would change what is stored.
- A barrier still takes a commit, a PUT and a LIST in turn. A node that lags is [now passed over](the-target.md#the-seventh-question).
- The collector's two listings still read a day's deleted rows, every three seconds. At 1 ms for 1,000 rows, that grows to seconds after some hours of full load. [Fixed since](bugs/listings-read-deleted-rows.md).
