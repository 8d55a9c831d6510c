# Review of deletion, and of two fixes

A tester who wrote none of it tried [deletion](../deletion.md), retentions, removals, read-only tokens and [usage](../usage.md) on real processes, with etcd and Garage. The programs were those of 0d025343, and the authors' own builds for the first trials and for the later retention and relay. The proofs had 120 public inputs, so they lay in blobs. No speed was judged.

## Finds

| what happened | |
|---|---|
| A retention of 30 days deleted proofs that were a minute old, when the leader's date was 40 days ahead for five seconds. | [Fixed](../deletion.md#a-retention-that-read-the-clock). |
| A retention of 20 s deleted batches 3 s after they were published, once the tenant had deleted the batch that held them back. | Fixed with it. |
| A relay of spans stops if the rollup lacks a deleted span of several batches. | Open. |

In the last case the relay says to submit the statements again. Each is then a repeat, and so a span by itself. The relay has room for one proof in the place of the deleted span. So it posts the first, and exits at the first span that was kept, also after a restart. [A lost span](../bugs/lost-batches-stop-a-relay-of-spans.md) has the same cause.
The remedy is to rewind to the first batch that is kept, and to send the missing batches and all later ones in order. That worked both before and after following the relay's advice. A relay of batches needs no rewind.

## What held

| promise | trial | result |
|---|---|---|
| P150 to P152: just what was asked for goes, for good | Six tenants in two cells, with one circuit, shared statements and twins. Three had spans, and three had names with one prefix. 586 proofs, 179 spans, 19 rewinds, 55 deletions (6 inside a span) and 15 killed leaders, 14 just after a sweep's delete. | All 7,695 reads fitted the tester's model. No deleted number took a submission, a skip or a rewind. |
| A backup is whole | 11 backups under that load, of which 8 were restored. One more was stopped across two deletions, a removal and a takeover. | None failed or lacked a proof. The sweep waited. |
| A twin keeps its proof | Batches 0 and 1,023, with a takeover during the deletion | The blob stayed, and went with the second twin. |
| P152, P153 across restores | Six mixes of an old or lost etcd, lost marks and a lost bucket, with an old backup, a new one or none | As documented. One that lost the marks before a sweep gave that deletion up, with `--accept-loss`. After a lost bucket, a repeat of a lost statement [landed inside a span](../bugs/repeat-inside-a-span.md#still-open). |
| Format 9 | 507f417b stored proofs that three tenants shared. One deleted, and one was removed. | The third kept them all, also through a backup. A deleted statement was still a repeat, with the same bytes. |
| P154 | Eight liars whose tenants were then removed | All were named, and their evidence verified. Only one was still unnamed at the removal. |
| Usage | The tester's own sums of 501 receipts, in two cells, and again after a restore | Equal. None was a second receipt. |
| A read-only token | Every operation of the OpenAPI file but the stream of events, and a relay | All 25 that are not `GET` were refused. The relay settled. |
| The new retention | 12 s, in two cells, with 21 rewinds, two killed leaders, a stopped one and a restore. Also an invalid tenants file. | All 136 batches went, none sooner than 12.7 s after it was sent. Nothing went while the file was invalid. |

Not tried: several coordinators at once, a deposed leader's late delete, a replicated Garage, usage across midnight, and the Python and TypeScript clients.

## The tests that changed

| test | verdict |
|---|---|
| `nor_can_one_that_has_new_statements_proved` is deleted | Right: the default is meant to have no bound. Its successor checks a count of batches, and not the bucket's size. |
| `or_if_the_caller_does_not_heed_…` | As strict: it requires `conflict`. |
| `damaged_blobs.rs` and `damage/main.rs` | The same assertions, with the new folder. |
| `core/spans/world.rs` | As strict without a deletion. After one with spans off, it excuses every deleted batch, also one that a later deletion takes with spans on. |
| `checker/receipts.rs` | Unchanged for enrolled tenants. For the sequencer, it would miss pay for a liar in another run of the same job. |

The simulator's check of P151 has no spans, and no second tenant with the same statements. `api/generations/deletion.rs` has to hold those.

## Keeping one anchor

The test was wrong. Its fault is meant to spare one copy of each blob, and [the manual](../../docs/stores.md) already said that a bucket which lacks both anchors is refused. The new one leaves out only that pair of harms, and makes the same random draws. The store's `sealed/marks.rs` requires the refusal. This was judged by reading.

## A restored snapshot of etcd

| trial | result |
|---|---|
| The second challenge of [the earlier review](barrier.md), with `snapshot restore` and no `restore` | 85404b6c shows it, and 0d025343 does not. |
| Three members and two cells, with a takeover after each of 12 events: elections, restarts of all members, a stopped member, replaced members, `defrag` and `--force-new-cluster` | It never fired. |
| Five restores: plain, again at once, with `--bump-revision`, after 100 idle entries in the new log, and after leaders that the bucket refused | It fired once in each cell, and not at the next takeover. |
| The same second challenge, with etcd's folder put back whole | It still shows, as the fault model now says. |

The argument for that row stands: such a disk is what a power cut leaves, and only a worker could tell. But it is a choice, since `--mark-lag 0` closes the case, and 507f417b did not have it. P44 and P63 hold only within the fault model.
The former expected failure now asserts less than it did: a proof, and no blame. The new test on a real etcd checks the sign of a rebuild, and not the run's id. The first trial above joins the two.

A role that may not read etcd's status makes every takeover start all runs afresh. That was read, and not tried.
