# A spare hid a lost slice from the check of inputs

**Found by.** Reading the code for the cause of [an endless seed](simulated-workers-miss-held-slices.md). That seed had another cause, but shows what follows when the leader can read a slice and no worker can.

**How it shows.** A chunk in doubt has a [spare](damaged-slice-frees-a-liar.md#a-run-that-was-proved), and its pack is destroyed. Workers hand its requests back, and the job does not fail. At each barrier, the leader computes that chunk once every worker has said so.
Under a closed roll, a latecomer is not asked until the roll opens. So each attempt waits up to 32 s and then lets new liars in, and with endless keys the job never ends.

**Cause.** The leader checks the workers' claim by reading the inputs itself. That read fell back on the spare, to which no worker is sent.

**Fix.** The check reads only what workers read. The job fails as `witness_lost`, as it would have with no liar, and the spare still convicts.

| option | why not |
|---|---|
| Leave latecomers out when asking whether any worker is left | Colluders who fill a roll could make the leader compute a whole proof, while honest workers wait outside it. |
| Send workers to the spare | A run would need a second set of places, which each new leader must find again. It helps only if every lost chunk has a spare. |

**Cost.** Such a job could be proved before, if no liar kept coming back. Its tenant now sends the witness again.

**Test.** `a_job_whose_workers_cannot_get_a_slice_fails_though_the_leader_has_a_spare`, in the coordinator's `recalls.rs`.
