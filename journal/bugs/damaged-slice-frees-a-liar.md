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
| Ask the chunk's workers for the slice | It came later, for a slice that is lost before it is copied. See below. |
| Fail the job, so that the tenant sends the witness again | It takes a true proof from the tenant, for the sake of one ban. |

**Cost.** One read and one write for each such chunk, and nothing for a clean job. A copy that fails is not tried again, and a backup takes no spares.

**Tests.** `a_liar_in_a_proved_run_is_convicted_though_its_slice_is_damaged` and `so_is_a_liar_whom_only_the_audit_finds_behind_a_convict`.

## A slice that is destroyed first

A spare comes too late for a slice that is destroyed after the workers have fetched it, and before any doubt arises. The liar went free, unless the witness came again.

**Fix.** Whoever answered that chunk truly still has the slice on its disk. So once the run is over, the leader *recalls* it from the run's workers, the chunk's signers first, and stores it as the spare.
Only then are they told to forget the run, and its audit and its receipt wait too. If a trial fails the job, every other chunk that failed a check is copied or recalled as well.

No worker is trusted. The signed request names each slice by its digest, which the leader and then the judge both check. So evidence and judges are unchanged, and a false copy convicts nobody.
The leader asks for 256 KiB at a time, and holds one chunk's slices at once. A worker that sends other bytes, or is silent for 5 s, is asked for nothing more of that run.

**Cost.** Nothing for a clean job. A run with a doubt releases its workers only when its spares are stored. A worker of an earlier build does not know the order, and is passed over.

| option | why not |
|---|---|
| Convict a malformed answer by its shape alone | It would have passed the old test, whose liar signs junk, and caught no lie of the right shape. A verdict and a judge's vote also name the true answer's digest, which nobody could compute. |
| Convict the only signer of a chunk that fails its checks | Every judge would need a second kind of evidence, and the setup. A hostile coordinator could also name bases of no setup, under which true answers fail. A flawless run on other values passes anyway. |
| Take the proved attempt's answer for the truth | A proof vouches for some witness, and not for the one with that digest. A tenant and a coordinator could prove with another, and frame an honest worker. |
| Rebuild the slice from the other chunks | Its private inputs are in no other chunk. |
| Pay the chunk's signers untried | That pays the liar. Once the slice is back, the honest ones are tried and paid. |

**Tests.** From `so_is_one_whose_slice_was_destroyed_before_it_lied` to `a_long_slice_is_handed_back_in_pieces` in `late_trials.rs`, and `a_worker_hands_a_slice_back_until_its_run_is_released` on a real gateway.

## A slice that only the audit misses

A run that ended before any doubt arose released its workers at once, and so did each new leader. Its audit then found the slice destroyed, with nobody left to ask. A reading of this page found that.

**Fix.** Workers are released only after the run's audit, or 30 s after its end. An audit, or the replay of an earlier leader's doubt, reports the slices that it lacks. They are recalled, and it is repeated. A new leader gives workers 10 s to come back for that.

**Cost.** After a failed attempt or a cancel, workers keep that run's slices and state for as long as its audit takes. Under a new leader, the receipt of a proved run with a lost slice waits for up to 10 s.

**Tests.** `workers_keep_their_slices_for_the_audit_under_any_leader` and the test after it, in `recalls.rs`.

## Still open

The liar escapes if no worker hands the slice back. It may be the only one who fetched it, or the others may have left.

No fix covers that. An answer is false only if it differs from the chunk function's on the bytes with that digest. A liar can answer flawlessly for other values.
Without the slice, a judge could tell that from the truth only by inverting BLAKE3. Nor may a refusal convict, since an honest worker can lose its disk.
`a_liar_is_convicted_though_no_worker_hands_its_destroyed_slice_back`, in `late_trials.rs`, is expected to fail.
