# What limited Garage: thirty synced transactions for each object

**The problem.** Under load a barrier waited 200 to 500 ms for the bucket, even after [the writes were reordered](short-barriers.md). One Garage took about 100 PUTs a second, and five jobs a second need about as many.
We had taken that cost for each object as given, and planned to let runs share objects.

**The cause.** LMDB numbers its transactions, so they can be counted in the first page of `data.mdb`. For 42 jobs and their keys, which is about 1,300 PUTs, each node made 19,000 to 23,000. Each is synced, and LMDB has one writer.
From Garage's source, a PUT of one block needs five. The rest are background work, row by row, for which the PUTs queue:

- two for each change of a row, to update its Merkle tree and to strike it off a list;
- several to tell the other nodes the bucket's new size, and those rows have Merkle trees too;
- one for each row that a deletion reaches, and one each time a block is checked.

## The change

All of it is in `deploy/garage.patch`. Garage's files and messages are the same, so nodes can be upgraded one by one.

1. **Group commit.** Rows that wait for the writer share one transaction, whatever their tables. A node still syncs before it acknowledges. If the transaction fails, each row is tried alone.
2. **Merkle trees** take up to 64 rows a transaction, after a rest of 0.2 s. A sync with a peer first takes in one such batch, or a node that returns could miss the latest rows.
3. **The queues** of counters and deletions rest 0.2 s between batches.
4. **A block that has been checked** leaves its queue with the next batch of new ones. After a crash it is only checked again.
5. **A block that nothing needs goes after one minute,** where it was ten. See [the disks that filled](bugs/marks-fill-garage.md).

We did not time the first four apart.

## Measurements

The command and the machine are those of [short-barriers.md](short-barriers.md#measurements): five jobs a second of 256 chunks, and three nodes on one disk. One build of Shardproof ran on each Garage in turn, three times. The host took CPU from the first two rounds.

| | before | after |
|---|---|---|
| A barrier's median wait, ms | 436, 414, 173 | **74, 127, 59** |
| 90% of waits within, ms | 953, 922, 275 | 118, 230, 96 |
| A mark's PUT, ms | 106, 127, 82 | 24, 40, 19 |
| The replies' PUT, ms | 258, 222, 109 | 30, 53, 24 |
| A job's median time, s | 7.2, 7.2, 3.6 | 3.0, 5.1, 2.3 |
| Transactions of one node | 19,324, 20,712, 23,154 | 4,508, 4,088, 4,782 |
| Marks a job | 2.3, 2.2, 3.8 | 6.5, 5.5, 7.0 |

The aim was 60 ms. It is met only in the quiet round, and with no margin. Of those 59 ms, combining takes 5, the commit 4, the PUT 19 and the LIST 6. The rest is mostly the wait for a mark to begin.
These runs end within a minute, so they leave out the deletion of blocks.

Two more changes were tried on the new Garage, in the same rounds:

| | median wait, ms | PUTs for an upload |
|---|---|---|
| Neither | 74, 127, 59 | 5.8, 6.6, 5.3 |
| Packs that are not full go 120 ms apart, and not 40 | 96, 52, 61 | 4.3, 4.3, 4.2 |
| That, and marks overlap up to 2 MB, and not 256 KB | 125, 58, 67 | 4.5, 4.0, 4.1 |

The times are within the noise. The second is one constant, `QUICK_BYTES`, and stays as it was.
The first cost a lone job about 60 ms in the simulator, since its chunks began later, and a timed test failed. So packs now go 40 ms apart for each upload that is filling one, up to 120 ms.
A lone upload is as before, and each of twelve that trickle in for two seconds writes at most 25 packs where it wrote 50.

## Listings

An independent test found that 48 tiny jobs in flight gave 35 proofs a second at first, and 20 after 4,000 jobs. Garage keeps a deleted blob's row for a day, and a listing walked on past its prefix until it had 1,000 live rows.
The collector lists each folder that it deletes, so each listing read most of the day's deletions. The patch now looks at the next 64 rows first, deleted or not, and stops if the prefix ends among them.

On one node with 10,000 deleted rows, listing a folder of three blobs took 9.6 ms of CPU before, and 0.2 ms after. This came after the measurements above, and we did not repeat that test with it.
The collector's two listings of all folders, every three seconds, still read every deleted row in them.

## What we did not build

| option | why not |
|---|---|
| One object for the replies of all runs | Five jobs a second close 20 to 50 barriers with a blob, and marks already go 30 times a second. So an object would hold one or two barriers, unless barriers waited for company. It also needs counted references in the collector and the backup. |
| The replies inside the mark | That saves up to ten of a job's PUTs, and no time, since the two are written side by side. But a journal can outlive its marks by days, and every mark would be as slow as its largest reply. |
| Pages in the archive | That saves five PUTs a job, which no job waits for. It changes what restore, backup and mending read. |
| Garage keeps blobs of up to 256 KB in its tables | A mark would be one row. But a listing reads whole rows, and such bytes have no checksum there. |
| Garage writes a PUT's first two rows side by side | It saves one round of four, but an operator's `garage repair versions` could then take a new blob for litter. |

So a job still makes about 20 PUTs, of 6 MB together. On a store that charges for each request, the first three options would still save money.

## A killed leader

In the same rounds, with the leader killed four seconds into the load, the longest time without a proof was 3.8, 3.4 and 3.5 s. Two seconds of it are the election. The slowest job took 9.6, 6.2 and 6.6 s, against 5.3, 3.8 and 4.0 s with no kill.
That is within the 5 s that we aimed for, so the election is as it was. It was on loopback, and distant workers will add to it.
