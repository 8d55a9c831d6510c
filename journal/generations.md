# Generations

## The problem

A trial as a live rollup would use the service found two things that would make a team leave. A chain at batch 1,204,331 had to skip every earlier number, at 79 calls a second: 4.3 hours and 9.5 GiB, estimated from 1,791 skips.
And a proved batch could not be replaced. After a reorganization the dead batches were joined into a span with their replacements, and the relay posted a dropped span again. Sent a second time, each batch was a repeat, and so a span by itself: 1,623,990 gas where one span took 512,019.

The hard part is not the rewind. It is that the archive, backups and restores all rest on one rule: *a final record under a key never changes.*

## The design

A generation is one small record, `generation/TENANT/N`. It says from which batch and from which span the numbers are its own. A job's key ends in the generation that owns its number, as in `job/alice/…0007-2`. Generation 0 has no suffix, so every earlier store is a tenant that has never rewound.

- **One write decides.** A rewind changes no job, floor or record of spans. `Records::parse` reads them in the light of the generations: a job under another generation's key is withdrawn, and a floor or a record of spans names the generation in which it was written, and is brought forward. So a crash, a damaged store and an old backup beside a later archive are one case. A restore only adds the archive's generations to its records.
- **The rest follows,** in the same step and again in each new term. Live jobs end as cancelled ones do. Final ones go to the archive under their old keys, with the same bytes, so a shelf that was on its way does no harm.
- **The generation goes to the archive first,** before the call is answered and before any later job.
- **A start is the same record,** for a tenant with no batch. It withdraws nothing, so it is no fork, and calls need not name it.

## Options that were weighed

None but the chosen ones was built, so there are no timings here.

| question | chosen | the others, and why not |
|---|---|---|
| Where does the generation go? | In the key of each job, in both stores. | *An offset or a map from the chain's numbers to ours:* the trial ended with four numberings, and receipts, evidence and logs would show the wrong one. *Only in the archive's keys:* the metadata store would need up to 1,100 deletes in one commit, and has 62. A restore also takes any final copy of a job for the latest, and would bring a withdrawn one back. *A new tenant `NAME.g2` for each:* shares, quotas, cells, audits and pay all go by the name. |
| How does a rewind know which spans it reaches? | A span's job records its batches, and the ledger walks back from the latest. It names the archived records that it needs, and the leader reads them. Those never change, so nothing can go stale between the steps. | *Search by public inputs,* as a restore does: up to 256 reads for each candidate start. It would serve spans of earlier formats, which are now refused, and is the way to lift that limit. *Count witnesses backwards:* wrong wherever `span --from` left batches out. |
| Is an unchanged batch a repeat? | The archive's record of a statement names the first job that had it. It is a repeat only if that job stands. | *A record for each generation:* a read for each generation, at each submission. *Delete the records at the rewind:* work for each withdrawn batch, and the proof is lost to its unchanged successor. |
| An unchanged batch needs no witness. How does it join a span? | With spans on, it sends its witness all the same, takes the old proof, and the witness is kept. A false one fails only the span, which is halved down to the batch's own proof. | *Take the proof at once:* it is then a span by itself, which is the trial's gas again. *Keep withdrawn witnesses for a while:* a second quota and a timer, and most are gone with their span. |
| Which late calls are refused? | Those whose batch has been withdrawn since the generation that they name. Any other could have arrived just before the rewind. | *All that name an earlier generation:* a pipelined sequencer would lose its calls for the batches that stand. |
| When does a client learn the generation? | Once, at its first change. It then moves only with its own calls. | *At each call:* a round trip for each batch, and a process that missed the reorganization sends the dead chain into the new generation. *From the first refusal:* a try whose answer was lost is then repeated across the rewind. |
| Does a lossy restore raise the number? | No. It changes `history`, as before. The tenant's next rewind may name a generation that the service has lost, and gets the number after it. | *Raise it:* every client would be refused after a restore, and the restore cannot know by how much. |
| What if the service is away, and the relay has proofs queued? | It waits. It used to post them. | *Post unless the tenant has ever rewound:* the first rewind is the one that would go wrong. |
| How do the example rollups start late? | `startAt`, before any batch. | *An argument of the constructor:* every script that deploys them would break. |

## Traps that were met

- A job's last field is left out when it is empty, and the archive compares bytes. A new field behind it would have changed the bytes of every job that an old leader had archived and not yet deleted. So `MadeOf` is an enum whose first two variants are stored as the old `Option` was.
- An answer of several reads, such as a page of proofs, could have had one generation's `history` and another's proofs. `in_one_generation` compares the generation before and after.
- A reader must wait for the mark of the generations as well as of the jobs. A rewind only deletes jobs, and marks are awaited only for what is put.
- What the leader has read for spans, between two steps, may be of numbers that a rewind has given to other jobs. It is dropped if the generation has changed.
- Two batches of one shelf with one statement left the later one's record. It must be the earlier, or a rewind between them hides a repeat.

## Testing

The search of every order of a span's events first took rewinds as events like any other. It did not end within 277 s on a busy machine, where the search without them took 116 s for 97,238 states: each withdrawn history multiplies all that can follow it.
So it now rewinds every state to every batch, with a crash after each commit, and takes one more event, which may be a second rewind. From each of those states the second law still drives the spans to their end. That is 36,268 states. With an archive and fewer kinds of event it is 22,205, and 329,911 more after a restore of any earlier state. Neither found a bug.

A test of the relay meant to hide a rewind from it by freezing it. That was a wrong guess: the service answers an open call for proofs as soon as `history` changes, and the answer waited in the socket. The test now fills the relay's queue, so that it has no call open.

## How deletion fits

This was the plan. [What was built](deletion.md) differs in how proofs are shared.

`Lineage::first` is already a tenant's lowest batch, for lists, pages, backups and restores. Deleting before batch N needs a second bound beside it, in a record that is archived first, as a generation is. Job keys sort by batch and then by generation, so one range holds all generations of the deleted numbers, and `Lineage::withdrawn` lists the withdrawn ones without a listing.
The record of a statement stays, with `NO_PROOF` in place of its proof. It names its job, so a repeat is still known, and a proof's blob can go only with the job that the record names. A generation whose withdrawn jobs are all deleted, and that owns no batch, can leave the metadata store. That lifts the limit of 4,096.
