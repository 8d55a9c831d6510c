# Cells: every coordinator leads

**The problem.** One leader took every reply, slice, key and replay, while its standbys were idle. At full size its deciding thread was half busy with 128 workers, and its death stopped every tenant at once.

**The design.** A cell is a whole deployment, as there was one before: an election, records, marks and feeds, under a prefix. So nothing inside a term had to change, and every argument about marks and restores holds within each cell.
What is new is small: who is in which cell, and what cells must tell each other.

## Cells talk through the stores

| option | |
|---|---|
| Calls between leaders | They need their own authentication and retries, fail in a partition between coordinators, and give nothing while the other cell has no leader. Not built. |
| Each leader reads the others' records | A record in etcd may not be marked yet. Finding out means reading a chain of marks, several times a second. Not built. |
| **Notices** | Each leader posts, beside its lease, only what a mark already holds. Every coordinator reads all cells five times a second, so a standby is ready when it is elected. A notice outlasts its leader, and the simulator needed two more calls. |

The price is delay. A tenant's first call takes two marks and two reads, and took about 0.7 s on a busy machine. etcd gets about 20 reads a second for each cell and coordinator, which is 320 with four of each. Beyond about a dozen of each, those should become watches.
A service of one cell posts nothing, so its coordinators look only every three seconds. The leader that adds a second cell knows of it at once.

Bans are not copied into records. The convicting cell's notice has them all, and a second durable copy would undo the archiving that keeps verdicts out of etcd. Revocations are copied, since they are acknowledged.

## A tenant has one cell

Routing is only a hint. The ledger itself refuses a tenant that is not its own, so a stale coordinator, or a registration that is under way while the second cell is added, costs a retry.
With one cell no home is recorded, and the stores are as they were. Recording homes from the start would have made a first read wait for a mark, and fail on a full bucket.

We had planned that `restore` rebuilds the directory. But cells are backed up one after another, and may be restored one at a time, with the others running. So cell 0 does it whenever it leads on restored stores.
It lists every cell whose stores exist. It places nobody until each cell has posted its tenants together with cell 0's new history, which shows that the cell will take no more from the old one.

A cell is founded first and listed afterwards, under its deployment's id. That id closes a hole that we found while designing: a leader with a wrong `--cell-stores` founds a cell in the shared stores and dies, its successor founds it in the right ones, and both then lead.

## Workers

The worker tells every gateway which cell it seeks, on the connection that is already waiting. So a failover still needs no handshake. A move is an invitation: the old session lasts until the new cell's welcome.
Dismissing the worker would have been simpler, but one that cannot reach the other coordinator would then idle for ten seconds, return, and be sent again.

Leaders compute the same plan from the same musters. At first it only evened out the counts, and fed a starved cell. [Lending](lending.md) came later.

## Leadership

A list of coordinators would need leases of its own. In its place a coordinator waits 200 ms longer at an election for each rank of load, and one that leads two cells fewer than another writes a bid, which that leader answers by resigning.
One that has stepped down for a handicap makes no bid for ten minutes, or it would take the cell straight back.

## Traps

- **A token of cell 0 stops a new cell.** It names a deployment that is older and has the same receipt key, which is how lost stores are recognised. Each cell now derives its own key for tokens and vouchers.
- **Cells compact each other's etcd.** A term's scan pinned a revision, and held back only its own compaction. A scan of over five seconds would have failed at every election. It now holds back its own commits, and needs no revision.
- **The collector** needed nothing, since a cell's view of the bucket hides the prefix.
- **A moved worker counted as silent,** which deposes a leader, and as proven, for which the next one waits. Its old cell now forgets it.
- **Memory.** The budgets for keys, calculators and replays, and the cache of keys, belong to the coordinator and not to each cell.

## Measurements

One build, on 32 quiet cores, with the stores in memory. One and four cells took turns, three times. Every proof verified.

`scripts/time-cells` pins each of four coordinators to one core, so that leaders are the limit: 128 workers, 16 tenants, and 32 jobs of 256 tiny chunks in flight.
One cell finished 2.22, 2.02 and 1.96 jobs a second, and four finished 9.26, 10.56 and 9.82. That is 4.9 times. It is more than four because a job costs a leader less when it has a quarter of the runs and workers: 0.39 s of CPU against 0.59 s.
In one run with one cell, the count of the core's time started again, so that overloaded leader probably lost its term. We did not keep its log.

`bench --network loopback --coordinators 4 --cells 4 --workers 16 --gates 2^12 --chunk-size 2^10 --tenants 4 --rate 20 --even --jobs 320 --kill-leader-at-s 10` kills one coordinator.
The slowest job from the ninth second on took 5.9, 3.0 and 3.3 s in its cell, and 0.93, 0.68 and 1.24 s in the others. Those include a job's usual time. We aimed for 5 s and 1 s, and missed each once. A frozen coordinator was not timed.

## What failed

- We wanted a task for each cell's node. Rust cannot prove that future `Send`, because of async closures in the store. So elections and marks of all cells share one task, and each core has its own, as before.
- `/v1/workers` asked a cell that the ledger listed and no notice did yet, and got `not_found`. Only the leader of cell 0, or its fresh notice, may now say that a cell does not exist.
- Seed 37 with three cells never ended. All four tenants had come before the second cell, so eleven clients repeated their calls at one cell, eight times a second each, without waiting. The slowest simulated store takes about 150 writes a second, and we reckon that they asked for 176, so uploads expired in the queue.
  No seed with one cell has more than eight clients. With more, each now repeats half as often.
- Seed 1000000000039 never got its second cell. The founder's term in cell 0 ended just as it won the new cell's election, and a simulated lease ran out only with its process. In etcd it runs out two seconds after the last pulse, and now it does in the simulator too.
- Seeds 21847663 and 285671871 with four cells ended likewise, at 7e568a24. By our reading, the founder's term ended when the news of its election was on its way already, and that simulated lease never ran out. Now it does.
- An independent review found four faults by reading. The search after a restore stopped at the first lost cell, and so dropped an intact one behind it. It ran at every later term too, where the stores of a cell that was not yet added could hold it up.
  A feed that named no cell did not wait for it. And a new leader posted no bans until it had read cell 0. All four are fixed.
- The independent check of the promises put both stores and every coordinator's disk back (seed 500942, three cells). After the outage all workers took the first welcome, from cell 0, and stopped it. Nobody showed a mark to cells 1 and 2, which served old state for 8 s.
  A worker now shows every coordinator its marks of up to eight cells as it dials, and the gateway shows each to that cell's terms, whichever cell the worker serves.

## Rules that the manual leaves out

Once a new coordinator has followed the stores for a few seconds, any coordinator that leads two cells more than it does hands one over, unless the newcomer is clearly slower.

By default a circuit is cut more coarsely than with one cell of up to 256 workers, since each chunk costs its leader ten or more requests. It keeps at least 32 chunks, unless it would have had fewer anyway.
