# Early steps of an upload that is never submitted have no line

**Found by.** A reading of the manual, which admits it.

**How it shows.** Workers commit to each chunk's wires while the witness arrives. If the upload is then deleted or expires, they are paid nothing.

**Cause.** A run is put on record with its job's acknowledgement, and only a run on record gets a receipt.

**Tried.** All three were built, and none was kept.

| option | result |
|---|---|
| Record the run as it is dropped, with the slices so far, and audit it | The test below got its receipt. But a batch then has more receipts than runs, and the simulator's check of receipts failed within 300 seeds. The run would also share its id with the upload's lots, which are paid apart, and a market pays an id once. |
| Start no work before the acknowledgement | No step goes unpaid. In the model a proof of 2^25 gates took 3.76 s and not 3.69 s with an upload of 0.7 s, and 6.02 s and not 6.16 s with one of 3 s. That is one seed and three jobs. Eleven tests of the core then fail. |
| Start the first barrier at the submission, while the job is being committed | No worker is asked for an upload that is never submitted. Five tests of real processes then fail, as below. |

**Why the second fails.** With `starts_early` off, a new job's run comes from a `Load` task, once its record is durable.

| tests | cause |
|---|---|
| Two in `hostile.rs` and five in `planning.rs` | They get their requests from an upload that is never submitted, or from a job with an empty manifest whose tasks nobody runs. Their rig must submit whole jobs and load them. |
| One each in `shown.rs` and `spreading.rs`, and two in `wiring.rs` | Not traced. |

That switch alone is no fix. A loaded run counts as resumed, which changes how the scheduler places and hedges its first barrier. Only an inherited run should count so.
`slice_stored` must also still keep a long upload from expiring, and `a_plain_upload_is_proved_as_it_arrives_and_resumes_by_offset` demands the early start.

**Why the third fails.** The ledger hands `proving` all the slices in one event, just before the job's commit. The scheduler needs no change. Tests that fed single slices had to submit whole jobs, and those of early work on unsubmitted uploads were deleted or rewritten.
The tests of the core, the simulator's seeds, `timed` (without `the_backstop_alone`), `lending` and `scenarios` then passed. These did not:

| tests | cause |
|---|---|
| Four in `crash_points.rs` | Three say that a crash redid `wires` for a chunk. By reading, the new leader starts the run of a recovered upload as new, where it used to load it as resumed, and so does not wait for the workers' answers. The fourth, about a malformed answer, was not traced. |
| `a_client_follows_a_circuit_that_was_registered_again_with_another_cut` | The acknowledgement says `queued`, and not `proving`. Clients would see that too. |

It also costs time. `bench --kind payments --gates 2^22 --workers 24 --jobs 5` ran in turn on 32 cores, built without LTO:

| median latency of each run | 1 | 2 | 3 |
|---|---|---|---|
| as it is | 2.45 s | 2.54 s | 2.47 s |
| start at the submission | 2.58 s | 2.49 s | 2.64 s |

That is 4% with an upload of 0.25 s. Longer uploads were not measured.

**Still open.** All of it. Repeating work after a crash breaks a promise, which is worse. The third option is the nearest: it should start early only for an upload that this leader opened. That was not tried.

**Tests.** `early_steps_are_paid_though_their_upload_is_never_submitted` is expected to fail.
