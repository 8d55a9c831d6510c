# What no store can tell

Stores that are put back together agree with each other. Only an observer of their newer state can tell. We hold that any one observer is enough, and these cases broke that rule:

| case | fix |
|---|---|
| It returned after 256 terms, or after a change of the receipt key. | [Keep every term, and the key of tokens](bugs/observers-stop-counting.md). |
| It was a coordinator that started a few seconds late. | [Call the roll](bugs/cold-start-outruns-an-observer.md). |
| It was a worker or a client of a service that was founded again. | [One set of keys is one service](which-service.md). |
| It met another service's backup. | [Compare the keys](bugs/new-machine-takes-any-backup.md). |
| It was a worker that declined the former stores' sessions. | [Show the mark at each login](bugs/declined-session-hides-a-mark.md). |
| `restore` had no observer, and called an old bucket whole. | [Tell followers of a fork](bugs/old-bucket-passes-for-lossless.md). |

## What is left

In each case that is left, all that a coordinator can read is just as it would be without the loss.

| case | the sound case that looks the same |
|---|---|
| Both stores are put back, and every observer is put back or stays away. | A power cut at the moment of that copy, in which those machines died. |
| A coordinator that kept `--found` loses its disk and both stores, and no observer returns. | The first start. |

A program acts only on its inputs. So if it serves unattended in the right column, it does so in the left. Each fix must add an input, or give up the right column.

| option | what it comes to |
|---|---|
| Wait for every known coordinator without limit | One dead machine then keeps a restarted cluster down. A majority does not help, since the one that remembers may be the third. We wait 15 s. |
| An anchor outside both stores, such as a file in the user's home | One more observer. `--seen-marks` on another disk is that already. On real processes it let the service restart after a kill, and refused a folder that was put back. When its file was put back too, as by a snapshot of the machine, the old stores served. It is no default, since only the operator knows which disk is another. A default in the home would also refuse a new service whose operator had deleted the old folder to start afresh. |
| Lead only if some coordinator remembers the deployment | It catches old stores beside empty disks, and no snapshot. A lone coordinator on etcd that lost its disk would never come back by itself. |
| Have a standby save each mark before it is shown | A standby that is killed now misses up to a second. But every answer would wait for a second machine's disk, and must go on without it when it is down. |
| Know a single coordinator's folder by its inode | It catches a copy that is put back, and no snapshot. It also refuses every honest move to another disk. |
| Refuse marks that are older than the clock | A long power cut looks the same, and a quick rollback passes. |
| Have the operator vouch after each cold start | It closes the first case, but no cluster would come back from a power cut by itself, which we promise. |
| Remove `--found` | It closes the second, but breaks the first start that the manual has long shown. No deploy file uses the flag. |

We long refused to let a late observer stop a new deployment at any address, since [any worker of one service could then stop another](bugs/newcomer-founds-over-lost-stores.md) that shares its key. [Giving up shared keys](which-service.md) was the better trade.

## Observers, in full

`restore` first watches the bucket for ten seconds for another leader. It counts as a loss any witness that a job, a retry, a span, an audit or a trial still needs.

- **Clients that follow proofs** are told of a fork, unless all records came whole from the bucket's marks, at the same address and without `--accept-loss`. This machine's `--seen-marks` must also have one of the last 64 marks, since an old copy of a bucket looks whole. One that reaches a batch which was given up gets `conflict`, with the number to go on from.

| observer | where it remembers the latest mark |
|---|---|
| a coordinator | in the file `--seen-marks`. A standby looks at the bucket each second, and when the leader changes. It also looks as it stops, unless it is killed. |
| a worker | in `latest-mark` in its folder. It shows that to every coordinator as it logs in. |
| a client | in memory, and for the Rust client and the commands in `--cache`. It sends back the header [`Shardproof-Mark`](../docs/api.md#versions). |

One observer is enough, however late it returns. An alarm is then written to the bucket, and all coordinators refuse the stores until a restore. After a cold start the leader answers nothing until every coordinator that the metadata store knows has accepted the stores. It waits 15 s for one that is gone, once, and up to three seconds for workers and clients. Workers and clients must show a token that the leader signed, so they cannot raise a false alarm. Its key is in both stores, and follows from the receipt key. `backup` leaves it out.

- If you find the latest stores after old ones have led, the alarm is raised there too. `restore --accept-loss` on the latest stores keeps all that they hold.
- Observers also stop a service that was founded again with [the same keys](../docs/operations.md#one-service-for-each-configure), at any address and however long it has served. The log then says `was founded in its place`. A coordinator also stops one that was founded at its bucket's address. To start afresh, use new files from `configure`, or `restore --accept-loss`. Clients of the former service [refuse the new one](../docs/api.md#one-service) either way.
- Observers of a rehearsal stop production only if its stores move to a new address. On a machine that has seen a rehearsal, `restore` asks for `--accept-loss`.
