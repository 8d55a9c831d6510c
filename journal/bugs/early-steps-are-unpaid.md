# Early steps of an upload that is never submitted have no line

**Found by.** A reading of the manual, which admits it.

**How it shows.** Workers commit to each chunk's wires while the witness arrives. If the upload is then deleted or expires, they are paid nothing.

**Cause.** A run is put on record with its job's acknowledgement, and only a run on record gets a receipt.

**Tried.** Both were built, and neither was kept.

| option | result |
|---|---|
| Record the run as it is dropped, with the slices so far, and audit it | The test below got its receipt. But a batch then has more receipts than runs, and the simulator's check of receipts failed within 300 seeds. The run would also share its id with the upload's lots, which are paid apart, and a market pays an id once. |
| Start no work before the acknowledgement | No step goes unpaid. In the model a proof of 2^25 gates took 3.76 s and not 3.69 s with an upload of 0.7 s, and 6.02 s and not 6.16 s with one of 3 s. That is one seed and three jobs. Eleven tests of the core then fail. |

**Why those tests fail.** With `starts_early` off, a new job's run comes from a `Load` task, once its record is durable.

| tests | cause |
|---|---|
| Two in `hostile.rs` and five in `planning.rs` | They get their requests from an upload that is never submitted, or from a job with an empty manifest whose tasks nobody runs. Their rig must submit whole jobs and load them. |
| One each in `shown.rs` and `spreading.rs`, and two in `wiring.rs` | Not traced. |

That switch alone is no fix. A loaded run counts as resumed, which changes how the scheduler places and hedges its first barrier. Only an inherited run should count so.
`slice_stored` must also still keep a long upload from expiring, and `a_plain_upload_is_proved_as_it_arrives_and_resumes_by_offset` demands the early start.

**Still open.** All of it. The second option is the one to finish. It changes no format.

**Tests.** `early_steps_are_paid_though_their_upload_is_never_submitted` is expected to fail.
