# A worker's slices let a repeated call restart a cancelled job

**How it showed.** A worker may answer a lot with any witness, in any valid encoding. If the tenant cancelled the job and its call was repeated, the leader calculated other bytes, took them for a new witness, and started a run.

**Found by.** [An independent review](../reviews/garage-lots-and-lending.md#low), by reading.

**Cause.** A repeat was told only by the digest of the slices.

**Fix.** A stated batch's job also records the digest of its calculator and inputs, and either digest tells a repeat. Demanding one encoding would not cover a second witness. Replacing the digest of the slices would miss a repeat that comes by another route.

**Tests.** `the_same_inputs_restart_no_cancelled_job_though_a_worker_gave_other_slices`.

**Cost.** 33 bytes in such a job's record.
