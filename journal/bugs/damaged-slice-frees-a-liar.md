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

## Still open

A liar goes free if its slice is damaged in a run that was proved. Evidence holds the slice, so none can exist unless the tenant sends the same witness again. It never does for a statement that is proved.

`a_liar_in_a_proved_run_is_convicted_though_its_slice_is_damaged`, in the coordinator's `late_trials.rs`, is expected to fail. It first shows that the same liar is convicted if the damage is in another chunk's slice.
