# Deleting old batches

## The problem

Nothing could be deleted: no proof, job or tenant. A trial as a live rollup listed that among the reasons to leave, and [one tenant's proofs could fill the bucket](bugs/kept-data-has-no-bound.md).

Hiding a job is easy. Removing it from the bucket is not, for three reasons.

- Nothing fences a delete there. A deposed leader's may land at any time.
- A restore takes the archive for the truth about which numbers are used. An archive with no jobs would free them all.
- A proof over 8 KiB lay in `proofs/DIGEST`. Proofs are deterministic, so one blob could belong to twins, to repeats, to a span of one batch, to a recut circuit, and to another tenant.

## The design

One record, `deleted/TENANT`, has two numbers for the batches and two for the spans: nothing below `before` is shown, and the bucket has nothing below `swept`.

- **One write decides,** as with [generations](generations.md). A rewind cannot go below the bound, so the bound belongs to no generation, and only rises.
- **Deleted jobs leave by way of the archive.** That writes a few records only to remove them, but their statements get their records in the usual way, and no floor or shelf has a special case.
- **The sweep** waits for a mark, and for running backups. It leaves a note in the archive, strips each statement of its proof, and deletes the proofs and then the jobs. It can be repeated from any point.
- **Each job has its own proof,** in `proofs/TENANT/BATCH/`. A repeat or a span of one batch gets a copy before it is acknowledged. That key is dead for good once the number is deleted, so a late delete is harmless.
- **A removal is a generation** that withdraws everything, with a bound of `u64::MAX`. So live jobs end, work is paid and restores follow, all by the code of a rewind.

## Options that were weighed

Only the chosen ones were built, so there are no timings.

| question | chosen | the others, and why not |
|---|---|---|
| When may a shared blob go? | Blobs are not shared, but by twins. | *The statement's record names its latest job:* that record may be lost, restored or overwritten late, and a proof's safety would rest on it. It also knows nothing of other tenants or recuts. *Mark and sweep:* it reads every kept job of every tenant, 39 million for a month at 15 a second, and races with each adoption. *Copy when the job is archived:* backups and restores would each need the same copy, and an adoption would still race with the sweep. |
| And twins, which take their proof inside the core, with no I/O? | They share. Both were live at once, so they are under 1,024 numbers apart, and the sweep reads that far ahead, once in a term. | *A flag on the first twin:* a new leader also shares proofs, long after that job is final. *The proof inside the twin's record:* it can be 10 MB. |
| A bound in the middle of a span? | It moves down to the span's first batch. | *Keep it:* a rewind into that span, and a restore's search for its batches, would need deleted jobs. Under `--only` the span is also the proof of the batches that were called deleted. |
| A follower behind the bound? | A refusal, with `next`. | *An empty page that jumps ahead,* as after a start: a relay would take the missing proofs for skips. |
| How does a retention find its bound? | From *milestones*: up to 64 notes of how far the tenant had published, whose ages the leaders add up once a minute. | *By the jobs' times:* this was built first, and [deleted too early](#a-retention-that-read-the-clock). *Bound the leader's date by the bucket's:* a folder has no clock of its own, and a slow clock would still stamp new jobs as old. |
| Where is a retention set? | For each tenant, in the tenants file. | *One option for all:* it would delete for tenants who never agreed, and end every staging tenant's resets. |
| Who may remove a tenant? | An operator, once the tenant has no token. | *An operator at any time:* Prometheus holds such a token. *Taking the name out of the file:* a slip in an edit would destroy data. |
| How does a backup find deleted statements? | It lists the tenant's. Nothing else is copied by a listing. | *Keep a stub for each job:* that doubles what stays. |

## Traps

- A wrong first guess was that the statement's record decides a blob's fate, as [the entry on generations](generations.md#how-deletion-fits) sketched. It names the first job, and the blob is needed until the last.
- A deletion that takes no standing batch could take skipped spans. A rewind to the first batch is then still allowed, and numbers the spans from 0 again. So such a deletion leaves the spans alone.
- `start` is repeated at each boot of a sequencer, so it must not be refused once its batch is deleted.
- Proving a statement again used to mend a lost blob, since both had one key. A read now does that, when it falls back on the other job's proof.
- A sweep and the archiving of a repeat both rewrite a statement's record. A lock keeps one from undoing the other.

## A retention that read the clock

The first retention read on from the bound, while each job's `finished_at` was older than the leader's date less the retention. An independent test on etcd and Garage lost proofs in two ways.

| what happened | result |
|---|---|
| The leader's date was 40 days ahead for five seconds | A retention of 30 days deleted proofs that were a minute old. |
| Batch 0 held batches 1 to 4 back, was proved, and was deleted by its tenant | They went 3 s after they were published, under a retention of 20 s. Only batch 0's record had said when that was. |

Milestones read neither a date nor a job. The price is that time with no leader does not count, and that a new retention starts from zero for the batches that exist. Both only delay a deletion.

## What is left

- Blobs of earlier formats stay, since nothing says who else names them. They are now a closed set, so one pass over all tenants' jobs could free them.
- A tenant that keeps resetting to its first batch cannot delete the withdrawn jobs, since their numbers are in use again.
- A deposed leader's late write, or a reader's mending, can put a job's record back after its sweep. Nobody is shown it, and nothing removes it.
