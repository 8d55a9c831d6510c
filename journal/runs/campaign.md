# Runs of the fault campaign

[The manual](../../docs/fault-campaign.md) describes the campaign. These are its runs up to 80150ee, each on the code of its time.

## What it found

| finding | what became of it |
|---|---|
| A failed batch that took its statement's proof from another batch stayed in the same run, so one run had two results. | Fixed in a7ca79a: that is a new run. |
| A worker was paid for the run in which it was convicted. Its second answer was still being replayed when the receipt was drawn up. | Fixed in fe3d86d: the receipt waits. |
| Lies in a run that ends before its proof is checked are never found, and are credited as `used` under `proved: false`. | Such runs are now [sampled](../../docs/market.md#work-that-no-proof-vouches-for). |
| An upload that had lost its batch to a rival was still handed to workers, unpaid, even after the batch was published. One was convicted there, in a job that had already paid it. | Fixed: that work stops when the batch is taken. Such runs fell from 4 of 839 to 0 of 795. |
| A leader that reaches etcd never steps down. Cut off from storage alone, or from workers alone, it published nothing for the whole 12 s, beside two healthy followers. | Fixed: it now makes way after 8 s. |
| A leader with a full disk refuses plain uploads until there is room, and keeps leading. Sliced uploads go on. | Fixed: it makes way after 8 s with less than 64 MiB of room. |
| `/readyz` is the one answer that can be stale: two coordinators said 200 for up to 4 s. | It is a hint, as [service.md](../../docs/service.md#what-a-tenant-can-rely-on) says. Other calls to the old one get no answer. |
| One journal record that cannot be read stops recovery for every tenant. Seen only with fencing removed. | Fixed: it fails [that job alone](../../docs/recovery.md#a-damaged-record). |

Three checks were themselves wrong, and were replaced. [The journal](../fault-campaign.md) says how.

## On one machine

The machine was shared, with a load of 60 to 120 on 32 cores. These are the author's full runs.

| code | seed | rounds | faults | jobs | calls | verdicts | result |
|---|---|---|---|---|---|---|---|
| before the fixes | 1 | 1 | 42 | 367 | 16,694 | 34 | the first two findings, and a wrong check |
| with them | 1 | 1 | 45 | 544 | 18,461 | 32 | no violation |
| 61f1259 | 1 | 2 | 128 | 785 | 43,832 | 54 | the third finding; none under the replaced check |
| 61f1259 | 2 | 2 | 131 | 1,107 | 46,353 | 57 | no violation |
| 61f1259 | 3 | 2 | 128 | 949 | 44,704 | 59 | the third finding; none under the replaced check |
| a5c2982 | 1 | 1 | 56 | 855 | 25,763 | 37 | the fourth finding |
| d0110ae, with its fix | 1 | 1 | 55 | 830 | 24,243 | 40 | no violation |

A second reviewer [added three checks](../reviews/README.md#the-promises-after-the-last-fix) and ran one round, once, on 70be04f
with a seed drawn at random (1709729724), at a load of 30 to 45: **54 faults, 1,339 jobs, 26,259 calls and 39 verdicts, with no
violation.** The leader stepped down once by its own choice, while two killed storage nodes were catching up.
`shardproof-lab simulate --seeds 1000 --first 200000` kept every promise on the same code, under 16,995 faults.

**After the last fixes** (deadlines under a new leader, and Garage's catching up), a third reviewer ran one round, once, on 86f0bda
with a seed drawn at random (2459384512), at a load of 11 to 17: **56 faults, 1,918 jobs, 32,698 calls and 46 verdicts, with no
violation.** No clock jumps in `run`, so it is the simulator that tests the first of those fixes.

## On separate machines

Fourteen virtual machines of one or two cores: three each for coordinators, etcd, Garage and workers
(nine processes), one for two seats of liars, and one for `campaign record`. Four tenants at a time
sent batches of 2^14 gates, in two records of 5 and 10 minutes, on the code just after the first two
fixes. A program that exited was started again after a second. Power loss drops unsynced writes.

| fault | times |
|---|---|
| power loss on the leader | 3 |
| power loss on all thirteen machines at once, one of them with every disk full | 8 |
| power loss on all of etcd; all storage; all workers; one etcd member; one storage node | 5 |
| the leader killed (often with a follower), or frozen | 13, 1 |
| the leader cut off: both ways; outbound; inbound; from storage; from workers | 5 |
| the leader in a minority with a member of each store; a split in three | 2 |
| the leader, an etcd member, a storage node and a worker destroyed within 15 s, then replaced | 4 |
| a full disk: the leader's; a worker's; one or all storage nodes'; one or all etcd members'; all | 8 |
| a clock that jumps, and later back: leaders by 7 h and 2 days, etcd and storage by 1 h to 2 days, workers by a day | 7 |
| **in all** | **56** |

**6,425 jobs, 135,775 calls and 176 verdicts, with no violation**: no acknowledged job was lost, no
proof was wrong or out of order, and no honest worker was convicted. 5,539 batches were published
and 1,299 skipped, as their tenants asked.

Publishing paused for about 3 s at most when the leader was lost, for 4 to 7 s after power loss
everywhere, for 4 s twice with no cause established, and otherwise only while a quorum was gone
or in the open findings above. etcd sets
space aside, so a full disk did not trouble it until, in one of these faults, other writes had used
that up. All three members then crashed again and again, and recovered once there was room. The
replaced storage node reported blocks that no node had, presumably of writes refused while disks
were full. No job missed one.

## Longer faults, on separate machines

A tester who wrote none of the code listed the promises afresh, and ran each of these once on 44cb50c, with seeds drawn at random.

**The simulator** kept every promise in 100,000 seeds from 152200000, with 1,768,258 faults, 281,166 proofs and 190,296 verdicts.

**The campaign** ran for 18 minutes with seed 423300515, on fourteen machines laid out as above. A fifth tenant,
outside the record, sent a small batch every few seconds with `shardproof submit --wait`. All 344 were published.

| fault | times | what followed |
|---|---|---|
| the leader killed, frozen, or without power; every coordinator killed | 3, 1, 2; 1 | publishing paused for 7 s at most |
| the leader cut off: both ways, outbound, inbound, in a minority | 4 | the same |
| the leader cut off for 50 s from the client and six of nine honest workers | 1 | it kept its term, and standbys forwarded. The longest pause was 8.5 s, and the fifth tenant's batches took 2 to 5 s |
| the leader cut off from the client, the standbys and three workers | 1 | it stepped down, and another led after 11 s |
| the leader cut off from storage; from all workers | 2 | the same, after 9 s |
| a full disk: the leader's; a storage node's and a worker's | 2; 2 | the leader stepped down, and another led after 9 s |
| a clock that jumps, and later back: leaders by +7 h and twice by −2 days; etcd, storage and workers by 1 h to 2 days | 3; 5 | no job failed early. A leader two days behind loses the blob store, and steps down after 8 s |
| power loss on all thirteen machines; on all storage | 3; 1 | a pause of 18 to 20 s, mostly while Garage catches up |
| all of etcd split in three, frozen, or without power | 3 | no call was answered, and the service resumed within 5 s of the fault's end |
| all honest workers frozen, or without power | 2 | they were listed as unresponsive, and taken back |
| the leader, an etcd member, a storage node and a worker destroyed within a second, then replaced | 4 | a pause of 5 s. The empty storage node took four minutes to catch up under load |
| **in all** | **40** | |

**3,817 jobs, 126,249 calls and 216 verdicts, with no violation** of the nine promises. The times of the three outages of etcd were added to the
record, so Quorum was checked too. 3,323 batches were published and 742 skipped. Of the calls that asked to be forwarded, 38,743 were answered.

Promises that the checker leaves out were read from the record and the logs:

- **Blame takes seconds.** From a lie to a client's seeing its verdict took 0.9 s at the median, and 2.2 s at the ninth decile. The longest, 16 s, spanned a power loss everywhere.
  Of 218 liars, two were not convicted. Each told one lie, in a run that timed out or an upload that was never acknowledged.
- **A ban lasts.** Convicts that came back under their old keys were turned away.
- **Little work is repeated.** Workers computed 226,663 answers for 215,118 distinct requests, hedges and replicas included. The destroyed worker's last seconds of log were lost with it.

Twice, while the storage node caught up, nothing in the record was published for 13 to 15 s. Batches with a deadline of one second failed again and again, and held
the later ones, as they should. The fifth tenant was served throughout.

## With damage, on separate machines

An [independent review](../reviews/README.md#checked-storage-and-the-three-state-machines) made two records, once each, on thirteen machines: three each for coordinators, etcd and Garage,
two for six honest workers, one for two seats of liars, and one for the client. Four tenants sent batches of 2^14 gates. The second record began with a rolling upgrade of the coordinators.

| | on 192cb5d, 8 minutes | with the review's fixes, 4 minutes |
|---|---|---|
| the leader killed, frozen, or sent SIGTERM | 5, 2, 3 | 3, 2, 7 |
| power loss | all coordinators; all workers; all coordinators and stores at once | all but the liars and the client at once |
| back with an old disk | an etcd member; a storage node | an etcd member, after that power loss |
| back with an empty disk | an etcd member; a storage node | |
| partitions | two minorities; a coordinator, outbound; coordinators from storage; etcd in three | coordinators and stores in three |
| frozen, or slow | all of etcd; a storage node; all workers | storage, by 15 to 45 ms for 75 s |
| records and blobs flipped, cut short or deleted | 274 | 118 |
| jobs, calls, new verdicts | 1,417, 55,962, 83 | 499, 28,714, 26 |
| jobs that failed as `witness_lost`, each naming a damaged blob | 8 | 0 |
| **violations** | **0** | **0** |

The times with no quorum were added to both records, so Quorum was checked too. No call was refused for damage, so those refusals rest on [the single cases](../../docs/fault-campaign.md#damage-one-case-at-a-time).

The simulator kept every promise in 30,000 seeds on 192cb5d, with 534,783 faults and 55,048 records and blobs damaged. With crashes between grouped commits, it kept them in 20,000 more.

## With the new scheduler, under both schemes

An [independent review](../reviews/README.md#the-promises-under-the-new-scheduler) made three pairs of records, once each, with seeds drawn at random, on thirteen machines laid out as above.
Two deployments shared the machines and the faults: one under PST, and one under powers of tau. Three or four tenants sent batches of 2^14 gates. About two in five had two or three witnesses.

| | on bb02e59, 8 minutes | on 5efc9fd, 6 minutes | on 8858a62, 3 minutes |
|---|---|---|---|
| the leader killed, frozen, or sent SIGTERM | 6, 2, 1 | 4, 1, 1 | 2, 1, 1 |
| partitions | 7 | 4 | 2 |
| power loss; of those, on all coordinators, stores and honest workers | 5; 1 | 3; 1 | 1; 1 |
| back with an empty disk | an etcd member; three workers | an etcd member; all honest workers | |
| frozen | all of etcd; a storage node; three workers | all of etcd; three workers, twice | three workers |
| records and blobs flipped, cut short or deleted | 315 | 218 | 176 |
| PST: jobs, calls, verdicts | 488, 46,023, 51 | 420, 36,944, 57 | 271, 19,172, 26 |
| powers of tau: jobs, calls, verdicts | 500, 46,396, 20 | 430, 36,093, 54 | 321, 19,853, 20 |
| **violations** | **0** | **0** | **0** |

The times with no quorum were added to the records, so Quorum was checked too. Publishing paused for up to 31 s: after power loss everywhere, and once when workers had been cut from storage for 10 s,
which is longer than that fault explains. The load was one or two jobs a second for each deployment, with plain gates only. No clock jumped and no disk filled.

**The simulator found what the records did not:** [two ways for a job to hang](../reviews/README.md#the-promises-under-the-new-scheduler). About half of the seeds below were under each scheme, and a range stops at its first failure.

| code | seeds in ranges that passed | seeds that failed |
|---|---|---|
| bb02e59 | 44,000 | 731130533, a hang |
| 5efc9fd | 63,000 | 733184914 under powers of tau, a hang; 733146009, a deleted mark |
| 8858a62 | 74,000 | 735176523 and 735191895 under powers of tau, each a deleted mark |

A deployment with no record yet now [outlives its marks](../one-owner.md), which is what those three seeds lacked.

## With pay, events and a second checker

An [independent review](../reviews/README.md#the-promises-with-pay-and-the-new-placement) made three pairs of records, once each, with seeds drawn at random, on fourteen machines.
Again one deployment under each scheme shared the machines and the faults. Each had nine honest workers, three seats of liars who drew from 23 or 24 behaviours, and four tenants who sent six jobs of 2^14 gates a second.
The second and third records began with a rolling upgrade of the coordinators.

| | on 7831083, 7 minutes | on 1808305 with the fix of d811708, 6 minutes | on 9a609b1, 4 minutes |
|---|---|---|---|
| the leader killed, frozen, or sent SIGTERM | 4, 1, 1 | 2, 1, 1 | 3, 1, 1 |
| partitions; of those, one way | 6; 2 | 4; 2 | 2; 1 |
| power loss; of those, on all but the client | 5; 1 | 3; 1 | 2; 1 |
| back with an old disk | an etcd member; a storage node | | an etcd member |
| back with an empty disk | the leader | the leader; an etcd member; a storage node; three workers | the leader; a storage node |
| a full disk | the leader's; an etcd member's; three workers' | every storage node's | the leader's |
| a clock that jumps, and later back | the leader, +7 h; etcd, +2 days; workers, +1 day | the leader, −2 days; storage, +1 h | the leader, +7 h |
| frozen, or slow | all of etcd; all honest workers | a storage node; packets lost, repeated and reordered for 20 s | all of etcd |
| records and blobs flipped, cut short or deleted | 310 | 323 | 325 |
| PST: jobs, calls, new verdicts | 2,454, 56,799, 139 | 1,718, 48,803, 85 | 1,039, 27,251, 73 |
| powers of tau: jobs, calls, new verdicts | 2,475, 56,071, 131 | 1,876, 49,073, 103 | 1,120, 27,727, 65 |
| **violations** | **0** | **0** | **0** |

The times with no quorum were added to the records, so Quorum was checked too. Publishing paused for 20 s at most, after power loss everywhere.
One round of `campaign run --scheme powers` on b4e0b17, with seed 644333120, had 2,064 jobs and no violation either.

More clients ran beside the recorder, and a program of the reviewer's own, which is not kept, checked what the checker leaves out. It found no violation of these:

- **Events and pages.** The stream of events, resumed with `Last-Event-ID`, gave each batch's end once and in order. Following `next` gave each proof once.
- **No crash gives a worker a claim.** Workers' notes, with 260,000 accepted answers, were put to `shardproof claim`. None stood, and no run lacked its receipt.
- **Receipts.** Each line but the `late` and `forfeited` ones has a signed answer in its worker's log. Costs depend only on the number of witnesses. `tally` passes, and a market that resumed with `after` got the final feed.
- **Isolation.** A tenant with no circuit read nothing of the others' batches, proofs, circuits, shards or evidence. Another saw only its own verdicts.
- **Jobs.** Each statement's digest is the documented one. No deadline passed early by the client's clock. A fifth tenant sent bursts of 40 with the first batch last, and all were published in order.
- **Blame.** No convict was asked anything after its verdict. From the convicting lie to a client's seeing the verdict took under 1 s at the median, and under 2 s at the ninth decile. The longest was 27 s. Of 597 liars one was never convicted. Its one lie was in a run with no receipt.
- **Little work is repeated.** Workers computed 2% more answers than there were distinct requests, hedges included.

No queue filled, so that refusal was not checked. Not run: the relay, tickets, backups, and any circuit but one of plain gates.

**The simulator again found what the records did not.** Half of the seeds were under each scheme, and a range went on after a failure. [The review](../reviews/README.md#the-promises-with-pay-and-the-new-placement) has the causes, by the numbers given here.

| code | seeds | seeds that failed; those under powers of tau are marked * |
|---|---|---|
| 7831083 | 100,000 from 1270000000 | 1270051819 (1); 1270071244* (4); 1270067096 (5) |
| 1808305 with the fix of d811708 | about 56,000 from 1280000000, stopped for the next commit | 1280000030, 1280000801, 1280095969* (2); 1280042214* (4) |
| 9a609b1 | 100,000 from 1290000000 | 1290026314, 1290052871 (2); 1290017269, 1290081955* (4); 1290065928* (5) |

## With backups, and the loss of etcd

An [internal independent review](../reviews/README.md#restore-the-digest-and-two-lanes) made two pairs of records on eb332b5, once each, with seeds drawn at random, on thirteen machines.
One deployment under each scheme shared the machines and the faults. Each had seven honest workers, one of them of 9a609b1, two seats of liars, and three tenants who sent batches of 2^13 gates.

| | 7 minutes | 5 minutes |
|---|---|---|
| the leader killed, frozen, or sent SIGTERM | 2, 1, 1 (the last only under powers of tau) | 2, 1, 0 |
| partitions; of those, one way | 5; 1 | 1; 1 |
| power loss; of those, on all but the liars and the client | 7; 1 | 4; 0 |
| back with an old disk | an etcd member; a storage node | |
| back with an empty disk | three workers | an etcd member; a storage node; every coordinator |
| frozen | all of etcd; all honest workers | a storage node |
| storage slowed | to 60 operations a second, for 45 s | to 25, for 30 s |
| other | | packets lost, repeated and reordered; every coordinator's clock +7 h and back |
| single copies of records and of the archive, damaged; of those, put back old | 380; 45 | 373; 30 |
| PST: jobs, calls, new verdicts | 1,198, 47,488, 50 | 465, 29,584, 35 |
| powers of tau: jobs, calls, new verdicts | 1,185, 46,881, 48 | 468, 29,751, 41 |
| **violations** | **0** | **0** |

The times with no quorum were added to the records. The damage was not, so it could excuse nothing. **Publishing all but stopped while storage was slowed,** for up to 42 s, and for some of that time nobody led.
It paused for 32 s after power loss everywhere. It also paused for 31 s while jobs took seconds, and batches with a deadline of one second held the later ones.

A program of the reviewer's own, which is not kept, checked what the checker leaves out. It found no violation of these:

- **Backups.** Six were taken under the faults, and restored on one machine. Each had every job and proof that a client had been told of before it began.
- **The loss of etcd.** Last, every machine lost power under load, and all of etcd came back empty. The coordinators refused it, and `restore` took 30 s. Of 2,425 proofs that were asked for again, each had its bytes or was gone.
  A tenant lost at most 17, where the limit was then 18. Nobody had to register again, and the receipts passed `tally`.
- **The archive keeps up,** at about three jobs a second. Etcd never held more than 75 receipts.
- **Events and pages** gave each of a further tenant's 840 batches once and in order. A market that resumed with `after` got the final feed, and a tenant with no circuit read nothing.
- **A full queue** refused the 65th upload, and let the first unpublished batch in. That was tried after the faults.
- **Pay.** No claim stood on the honest workers' notes, and no run lacked its receipt.
- **Blame.** All 174 liars were convicted, and none was asked anything afterwards. From a first lie to a client's seeing the verdict took under 2 s at the median, and 38 s at most.
- **Little work is repeated.** Workers computed 2 to 4% more answers than there were distinct requests.

Not run: a full disk, damage to witnesses or keys, the relay and tickets.

Half of the simulator's seeds were under each scheme, and a range went on after a failure. The numbers in brackets are [the review's findings](../reviews/README.md#restore-the-digest-and-two-lanes).

| code | seeds | seeds that failed |
|---|---|---|
| e342fde | 36,500 from 1596460000 | none |
| be57c31 | 49,750 from 1596600000 | none |
| eb332b5, the same service with a stricter checker | 50,250 from 1596800000 | 1596823505 (7); 1596844910 under powers of tau (8) |
| b7f45e9 | 8,000 from 1597000000 | 1597003433 under powers of tau (9) |
| the same, with the fix of 8 | 11,500 from 1597200000 | none |

## Planted bugs

These are the results with the one checker, on a machine with a load of 50 to 250.

| bug | the campaign | the simulator |
|---|---|---|
| a proof is published unverified | Verified | caught |
| a proof is visible before earlier ones | Order, Freshness | caught |
| a worker whose request is cancelled is banned | Blame, Survival, Receipts | caught |
| a challenge leaves before its write | Challenges | caught |
| a call is answered before its write | Blame, Survival, Order, Freshness, Quorum | caught |
| there is no backstop | no result: the storage nodes timed out | caught |
| blame settles nothing, and no attempt is the last | **missed** | caught |
| a convict's other lies are kept | not run | caught |
| a job fails two seconds after its deadline | Survival, in a round of four faults | it sets no deadlines |
| a job's loss to damage restarts all the others | not run | caught |
| the campaign's liars stop lying | Blame | it has liars of its own |
| no fencing at all | Blame, Survival, Quorum, Receipts, Damage | **missed** |
| only writes are unfenced | **missed** | **missed** |

The last two bugs are in the client of etcd, which the simulator does not run, and the campaign sees a late write only if it happens to do harm.
So for those the script also runs `crates/service/lab/tests/stores/fencing.rs`, which catches both.
