# A liar went free if its chunk's slice was damaged

**How it showed.** A worker lied, and a pack of that job was damaged. The job failed as `witness_lost`, and the tenant sent the same witness again. The liar was never named, and was paid for the new run.

**Found by.** An independent review of the core's promises.

**Cause.** Only [a damaged key](bug-damaged-key-frees-a-liar.md) made the receipt wait. A slice is never mended in place.

**Fix.** If a run's last proof failed, nobody is convicted for it, and its audit lacks a slice, the receipt waits for the batch's next run. The audit is then repeated with that run's slices, if they have the same digests. The new run's receipt follows it.

**Tests.** `a_liar_whose_slice_is_damaged_is_convicted_once_the_witness_is_sent_again` and the next in the coordinator's `late_trials.rs`.

**Cost.** That receipt waits for up to a day.

## Still open

Evidence holds the slice, so none can exist unless the tenant sends the same witness again. Nothing says whether it ever will, so the wait must end: after a day, or at once for a tenant's ninth run to wait.
Keeping the journal longer, as for a key, was not tried. Nor does junk wait for a slice. `it_is_convicted_however_late_the_witness_is_sent_again` is expected to fail.
