# The stores: etcd and Garage under a latency budget

A job writes a blob and a commit at each of ten barriers, so every millisecond of a store is paid ten
times, and a stall of one member is paid by every job. Figures are from

    cargo run --release -p shardproof-lab --example store_latency   # last in adb0a20

on a 32-core EPYC with all six members on **one disk**, while other builds ran (load 8 to 40 unless
noted). Runs differ by tens of percent, and at load 100 puts took three times as long.

| median, ms | embedded | etcd and Garage, at first | now | now, one member frozen (worst) |
|---|---|---|---|---|
| commit of 1 KB | 0.4 | 2.8 | 3.8 | 1.9 (254 to 1,611) |
| check of leadership | 0 | 0.8, and wrong | 1.3 | |
| put / get 1 KB | 1.2 / 0.15 | 7.1 / 0.9 | 4.7 / 0.3 | |
| put / get 50 KB | 1.0 / 0.17 | 27 / 5.2 | 17 / 2.8 | 16 (397) / 2.8 (11) |
| put / get 1 MB | 2.8 / 0.24 | 74 / 7.7 | 25 / 5.8 | |
| put / get 8 MB | 31 / 1.0 | 118 / 36 | 65 / 33 | |
| 1,024 of 16 KB, 32 at once | 482 / 59 | 9,986 / 1,388 | 8,854 / 154 | |
| 256 of 2 MB, 32 at once | 287 / 28 | 3,963 / 254 | 4,577 / 326 | |

A silent leader is replaced in 1.9 s, and in 2.3 to 2.4 s if an etcd member freezes at the same moment.

## Election and fencing

**No lease.** The plan was etcd's leases, through `etcd-client`. That crate needs `protoc` to build, and
etcd renews every lease when it elects, so losing one machine that holds both leaders would cost an
election plus a whole new lease. Instead the leader rewrites a pulse key, and a candidate that has
*watched* it stand still for 2 s takes over by compare-and-swap. That needs two RPCs, which we declare
ourselves. Leases were not built, so the comparison is reasoning and not measurement.

**Repeating a commit.** etcd silently drops a proposal that meets an election, so a commit is repeated
every 250 ms. "Only if I still lead" is not enough for that: a copy that sat in a frozen member could land
after a later commit of the same term. So each commit also moves a counter from n - 1 to n. A test
records a client's bytes and plays them to etcd again later. The fence is a random nonce rather than a
revision, because revisions recur after a restore.

**A bug that a test found.** With two of three members dead, the check of leadership said yes. It was a
transaction with a comparison and no operations, and etcd serves a transaction locally if *all* its reads
allow it, which is true of none. It now carries a read (fixed in c4836d2).

## A frozen Garage node

A killed node costs nothing, which misled us. A *frozen* one keeps its connections, and in Garage's default
mode each node reads from itself and its one nearest peer, with no hedging. When both survivors prefer the
frozen node, no choice of endpoint helps.

| Garage's settings | put of 50 KB while the worst node is frozen |
|---|---|
| `consistent`, default timeout (300 s) | no answer in 15 s |
| `consistent`, RPC timeout 1 s | 1,065 ms, each time |
| `degraded` (write two, read one) | 68 ms; 16 ms after the fix for Nagle below |

We chose `degraded`, and make up for it in the client. Blobs never change, so a node that has one is right;
only *absence* needs a quorum, and listings are the union of all who answer. It also settles the wiped node.
In `consistent` mode a wiped node votes "not found" inside its peers' quorums, whatever we do at its S3
port. Now a node speaks only for itself, so closing that port is exactly "does not count".

The price: exactly three nodes, each listed; a presigned URL that fails if its node is behind; and no multipart uploads or
ranged reads, which one node would assemble from its own, possibly incomplete, list of blocks.

To tell frozen from busy, the client probes every member each 100 ms, and repeats a request elsewhere when a
probe is 300 ms late. That is the worst case in the first table, paid once.

## Garage can lose an acknowledged blob

The run with the 1 s timeout ended in "no blob is stored" for a put that had succeeded. The put was slow, so
it had been repeated through a second node; the first attempt won and the second was cancelled. In Garage 2.5
a completed overwrite deletes the older version, and an upload that is cancelled during its last step is then
marked aborted, even if that step took effect. Both are gone. We had taken "the same bytes under the same key"
to be harmless. A coordinator killed while storing a shard that was there already would do the same.

A test that cancels repeats at a sweep of delays reproduced it at once. Letting losers run to the end would
not cover a crash, so no object is written twice: repeats go under spare names (f8a9e83). The first version asked only
the node being written to whether the key was taken, and the test failed again, because that node was a
few milliseconds behind. Now all are asked.

The same abort struck once more, through a *first* write. A new leader took over the slices that the last one had stored, if most nodes showed them. But Garage shows
a write that was cancelled at its last step, on every node, until the abort arrives. A test that cancels writes about when they end, and adopts at once, **lost 13 of 227
adopted blobs**. Waiting for the abort would rest on a clock, so a leader now writes its own copy of what it adopts (4a5259b). That costs one more write for each slice of
the uploads that are open at a failover. A slice whose tenant says that its PUT was acknowledged is still only looked up.

## Tuning Garage

Gets took either 5 ms or 44 ms, and puts were no faster with fsync off (48 ms). That is Nagle's algorithm
meeting delayed ACKs: Garage never sets `TCP_NODELAY`, and has no setting for it. A preloaded `socket()` of
three lines does, and is the difference between "at first" and "now". The variants below predate it, and are
edits of one or two lines in `deploy/garage-node`.

| variant | 1,024 puts of 16 KB | 256 puts of 2 MB | |
|---|---|---|---|
| LMDB, fsync, 1 MiB blocks | 10.0 s | 4.0 s | chosen |
| SQLite | 2.7 s | 2.1 s | `metadata_fsync` there means `synchronous=NORMAL`, which does not sync a commit |
| LMDB, no fsync | 1.2 s | 1.6 s | not durable |
| 4 MiB blocks | 11.2 s | 5.1 s | no gain |

Compression is off, as field elements do not compress; its run met a load spike and showed nothing.
**The cost is per object**, about 9 ms of serial fsyncs on this shared disk, and no safe setting changes that.
The remedy is above the store: few, large blobs.

Garage also never syncs its cluster layout, so an early power cut everywhere could leave no node able to serve.
The script keeps a synced copy.

## Catching up

The first script took "the resync workers are idle" for done, and a test then found blocks missing: a new
block falls due only two RPC timeouts later. The second was right, but under a full-speed load a replaced node
had not caught up after two minutes, paying the same fsyncs as its peers for the load and more for the backlog.
An empty node now copies without fsync, syncs once, and starts afresh if interrupted; three replacements
under load take 48 s in all. [Old disks and power cuts](old-disks-and-power-cuts.md) came later.

## Checked by hand

On a 40 MB file system, the embedded stores and Garage's `put` report `Full`, reads go on, and the embedded
stores recover once space is freed. A streamed `put_file` to a full Garage gets no answer, and ends as `Unavailable` after 20 s.

## What the manual leaves out

Given all three Garage nodes, each answers reads from its own disk, and the coordinator asks the others before it concludes that a blob is missing. With fewer addresses, as behind a load balancer, each read asks a majority of the nodes. A member that is far slower than the others is passed over, unless it leads etcd. One that was frozen or cut off counts again as soon as its connections are back.

Catching up waits for **both** other machines. Suppose that A and B acknowledged a write that C missed, B goes back to a snapshot, and A is down. If B could vote, B and C would be a quorum that has never heard of the write. A cluster that lost power everywhere comes back by itself once all three machines are on.

- An **etcd** member may have forgotten its votes too, so it stays out until the others have elected a leader and committed an entry without it. If several are waiting, the one with the shortest log stays out. An empty or unreadable disk joins under a new ID.
- A **Garage** node keeps its S3 port closed until it has both peers' tables and blocks. It then logs `caught up`.

An etcd disk from before members had names is compared only with a log that shares a request with it.

- **A full bucket empties itself.** A bucket counts as full if it refuses writes and still lists its blobs, whatever its error says. Each cell's leader then frees a reserve of 16 MiB for its own writes, and refuses tenants' blobs until twice that is free. On S3, a cell with no live job makes do with a reserve of 6 MiB. Garage frees deleted blobs after about 70 seconds, so jobs wait that long. Each node keeps 32 MiB to record deletions, if its file system has `fallocate`.

While writes take over two seconds, the leader lets fewer witnesses through at once. It repeats a request after a 429 or 503, with pauses of 0.1 to 3.2 s.
- **A request that gets no answer is sent once more** after about a second, on a new connection. A write of over 256 KiB is repeated only once a later one as long has been answered. Repeats add at most a twentieth to the requests.
- Garage with fsync is limited by its syncs. Ours [shares them among rows](garage-transactions.md).
