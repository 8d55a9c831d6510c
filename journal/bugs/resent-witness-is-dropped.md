# A witness that was sent again after a restore was acknowledged and dropped

**Found by.** An independent test of the operator's tools.

**How it showed.** The bucket was lost, and a restore gave up the witnesses of three live jobs. Their tenant submitted them again, and each call succeeded. The jobs later failed as `witness_lost`. It took only that nobody had read them yet, as when they wait for a span or for workers.

**Cause.** A job stays live until somebody misses its witness, and a live job takes a submission of its statement for a repeat.

**Options.**

| option | why not, or why |
|---|---|
| Have `restore` fail those jobs | It would write spans' and twins' records past the ledger's rules, and do nothing for an earlier version's restore. |
| Mend the packs from the new slices | It needs the very same slices, and the manifest. |
| **Fail the job when its statement is submitted again** | Chosen. The ledger already replaces a job that has failed in this way. |

**Fix.** A submission first looks whether its batch is live with the same statement, and has a note that part of its witness was given up. If so that job fails as `witness_lost`, and the submission makes the next.

**Cost.** In a service that has ever been restored, each opening and each end of an upload asks the core once more, and a repeated one lists a folder. The job shows as failed while the witness is on its way, and then counts two tries. If that listing fails, the call passes for a repeat, and the job later fails and asks for its witness.

**Test.** `a_witness_that_a_restore_gave_up_is_taken_again_before_anybody_misses_it`, in `api/backup/lost_bucket.rs`.
