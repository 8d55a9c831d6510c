# A liar went free if its chunk's slice was damaged

**How it showed.** A worker lied, and a pack of that job was damaged. The job failed as `witness_lost`, and the tenant sent the same witness again. The liar was never named, and was paid for the new run.

**Found by.** An independent review of the core's promises.

**Cause.** Only [a damaged key](damaged-key-frees-a-liar.md) made the receipt wait. A slice is never mended in place.

**The first fix** made the receipt wait for the batch's next run, and repeated the audit with that run's slices. The wait ended after a day, or at once for a tenant's ninth run, and the receipt then replaced the journal.
So a witness that came later, or under another batch number, convicted nobody. Junk did not wait at all. And nobody in such a run was paid.

**Fix.** If a trial is still open at the receipt, the run is marked *unsolved*, and its journal and its doubted replies stay. Its damaged witness is collected.
A run's record now has its statement, and each later run of that statement is tried once as a *stand-in*. The signed requests name their slices by digest, so they show whether it is the same witness, even if the manifest is lost too.

The receipt pays nobody whom that trial might convict. To keep those few, the audit's blame takes the lost chunk's answers as true, and goes on through the other chunks.
Had it stopped there, a false helper in any other chunk could have come to light after its worker was paid.

| option | why not |
|---|---|
| Let the receipt wait for good, as for a key | A tenant that skips the batch will never send the witness, so every honest worker of the run would go unpaid. |
| Try every later run of the circuit | Each job would pay for an audit of each unsolved run, for good. |
| Forget the oldest journal at some bound | That frees a liar. Unsolved runs count towards [the pause](key-mended-too-late.md) instead. |

**Tests.** From `a_liar_whose_slice_is_damaged_is_convicted_once_the_witness_is_sent_again` to `a_lost_slice_costs_only_the_signers_of_its_chunk_their_pay` in the coordinator's `late_trials.rs`.
The simulator lets a journal outlast a seed only if that run's own witness was damaged.

**Cost.** The receipt waits for up to a day, unless the batch becomes final. The audit may test every chunk, as blame does for an inconsistent witness.

## A run that was proved

Nobody sends a witness again for a statement that is proved. Yet many trials are held after the proof: junk waits in a queue, and a liar behind a convict waits for the audit.
If the slice was destroyed meanwhile, the liar went free, and the chunk's other signers lost their pay for the failed attempt.

**Fix.** Whenever a trial is put off, the leader at once stores a *spare* copy of that chunk's slices, in the upload's folder. It does so for a doubted reply that the run does not wait for, and for each chunk that blame suspects, does not replay, and that has a signer who is no convict.
Any leader reads the spare if the pack is lost. Its name follows from the slices' digests, so no record changed. Light slices are copied from the leader's memory, even if the pack is already damaged.

| option | why not |
|---|---|
| Store every pack twice | It doubles the bucket's writes for every clean job, and the bucket is what limits a market. |
| Copy the whole witness at the first doubt | One junk reply from a free key would double a job's writes. |
| Copy every suspect chunk | Most are signed by the convict alone, and need no trial. |
| Keep packs in the coordinator's disk cache | They would push out keys, outlive their job on a disk that no collector visits, and be lost with the leader. |
| Ask the chunk's workers for the slice | Not built. It needs a new order, reports of up to 120 MiB from untrusted workers, and a release that waits for every trial. It would still fail if the liar is the only worker with the slice. |
| Fail the job, so that the tenant sends the witness again | It takes a true proof from the tenant, for the sake of one ban. |

**Cost.** One read and one write for each such chunk, and nothing for a clean job. A copy that fails is not tried again, and a backup takes no spares.

**Tests.** `a_liar_in_a_proved_run_is_convicted_though_its_slice_is_damaged` and `so_is_a_liar_whom_only_the_audit_finds_behind_a_convict`.

## Still open

Evidence holds the slice, so none can exist once every copy is gone. That now takes a slice that is destroyed before any doubt arises, and that the leader does not have in memory, in a run whose witness never comes again.
`so_is_one_whose_slice_was_destroyed_before_it_lied`, in the coordinator's `late_trials.rs`, is expected to fail.
