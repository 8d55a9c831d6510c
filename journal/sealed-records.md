# Records that are checked, and stores that belong together

## The problem

The tests in `crates/service/cli/tests/api/{mending,wrong_stores}.rs` were first run before any of this existed, on real processes:

| what was done | what happened |
|---|---|
| One bit flipped in a `circuit/` record, or in `archive/job/` | The API's answers changed, with no error. |
| A published batch's record deleted | The batch could be skipped. |
| One bit flipped in a journal entry | The job had not ended after two minutes. |
| An empty etcd or metadata file; an empty bucket | The coordinator led. |

That one unreadable verdict stopped every leader was known, and had a test that demanded it.

## Seeing a deletion

A checksum over the key, the deployment and the value sees a flip, a cut and a swap. It cannot see a deletion.

| option | sees a deletion | names the key | mends |
|---|---|---|---|
| a hash of the inventory | yes | no, so everybody must stop | no |
| a second copy | unless both go | yes | yes |
| an empty second copy | unless both go | yes | no |

`examples/commit_cost.rs` (last in adb0a20) times 300 commits of one new record in each way, taking turns. These are medians in ms, from one run on a very busy machine
(a load of 120 on 32 cores). Differences under 0.3 ms are noise: some of them are negative.

| | plain | inventory alone | empty copy | copy and inventory |
|---|---:|---:|---:|---:|
| redb, 300 B | 0.85 | 0.88 | 0.89 | 1.03 |
| redb, 96 KiB | 1.22 | 1.41 | 1.44 | 1.82 |
| etcd, 300 B | 1.70 | 1.78 | 1.81 | 1.83 |
| etcd, 16 KiB | 2.39 | 2.07 | 2.25 | 2.37 |
| etcd, 96 KiB | 3.15 | 3.13 | 3.55 | 4.68 |

A commit costs its sync, and not its number of keys, so the choice need not be made. What cannot be replaced has a copy. Journal entries, which are large and
lie between two barriers, have an empty one. The inventory catches what is deleted with its copy. It is the XOR of the keys themselves and not of their hashes,
so one missing key is spelled out and stops only its tenant. Two are not, and stop everybody until `restore`.

The price: a commit holds half as many writes and bytes, and the archive takes twice the space and puts. A lost entry also costs its workers that barrier's
line on the receipt. Copying entries would save that, for about 1 ms a barrier at the largest, and is one word in `opening::worth`.

The copy is in the same store, since one in the bucket could not be written in the same fenced commit.

## Knowing an older etcd

[One owner for a bucket](one-owner.md) has since changed how marks are named and when they are written.

| option | |
|---|---|
| An id in both stores | Sees an empty or a wrong store, and not an older one. |
| Comparing with the archive | Sees nothing until a batch has been archived, and by then the collector has deleted live witnesses. |
| A write to the bucket before each answer | Exact, but puts the slower store into every acknowledgement. Not built. |
| One counter, overwritten | On Garage an interrupted overwrite destroys both values, and a deposed leader's late write would turn it back. |
| **Numbered marks, committed before they are written** | Never overwritten or deleted, so a late write is harmless. |

Marks are made in the background, so a snapshot that lacks only the last second or two passes. One is forced before each archiving, so no such snapshot
lacks an archived record. They add at most one empty blob a second, for ever. A mark that cannot be written does not stop a leader, since a full bucket still serves proofs.

Founding is the same step with the number zero: the id is committed first, so whoever follows a crash finds its own mark and not a stranger's.
A test kills the coordinator at each side of each write of a first start, and again at each of the next start.

## What went wrong

- The first version raised the mark's number in memory before its commit had succeeded. In the simulator's seed 53 that commit timed out, the retry wrote the mark, and every
  later leader refused a store that was not old. No test on real processes had shown it. Fixed in 4819e3b.
- A leader that is deposed between its scan and its look at the bucket sees its successor's marks. So it checks that it still leads before it calls the store old.
- The first design counted restores. Two restores of one backup would get the same count, so a restore draws a random `history`.

## Format 1 is refused

Its receipts are not chained, and its statements' digests covered the format's number, so a migration would have had to sign and rename history.
Tried by hand with b28f2c6: each version refuses the other's store, which then still serves its own.

## Marks, in full

The leader writes a mark before it shows a record. Otherwise it writes one each second, or every four when [idle](idle-cost.md). Each costs one commit, one PUT and one LIST, which concurrent calls share. Under load, those that calls wait for begin up to 0.1 s apart.

The leader asks for a mark half a second after a commit, and sends no challenge while a commit that is two seconds old has none, or a verdict has none. A new leader gives live jobs fresh runs by itself if etcd's Raft log shows that a snapshot was restored, or if its role may not read etcd's status.

A mark is either a *checkpoint* of all records, or the changes since the two latest confirmed marks. Either of those two is enough to read it, so one damaged mark loses no later one, unless it is a term's only checkpoint. A checkpoint begins at least every 1,024 marks, and sooner if it is small. The leader keeps the marks of about three checkpoints.

Marks also give a bucket one owner. The leader commits each mark's name to the metadata store first, and looks for marks that it does not know. So an old snapshot or a second copy of that store is refused. A leader that has been unable to look for three seconds answers nothing.

Two small blobs in `anchors/` are never deleted. A bucket that loses both has been emptied, and is refused within five seconds.
