# A witness that was too long got another refusal by each way of sending it

**Found by.** An independent review of the clients.

**How it showed.** A witness of a larger circuit got `bad_request` in one call, and `too_large` in an upload. One with a byte too many got `too_large`. The API promises `bad_request` for every file that is not a whole witness.

**Cause.** The length was checked as a limit of the body, before the file's head was read.

**Fix.** That check answers `bad_request`.

**Test.** `what_is_not_a_witness_for_the_circuit_makes_no_job`, in `api/bad_input.rs`, which used to expect `too_large`.

## Values beyond the modulus

The API also promises a failed job for a value that is not below the modulus, and two such values gave none.

**A private one that no gate reads** is in no slice, so it was ignored. Both slicers and `prove` now compare every value with the modulus, in one more pass that converts nothing. The client makes that pass beside its slicing.

**A public one** got `bad_request`, since a job has a statement, and a statement is field elements.

| option | outcome |
|---|---|
| Reduce the value | Wrong: if the reduced statement has been proved, the bad witness gets its proof. |
| A job with no statement | It needs another kind of record, and its own rules for repeats and conflicts. |
| **A stand-in statement, made from a hash of what was sent** | Chosen. The ledger needs no change: the same witness gives the same job, and a live batch is a `conflict`. |

The coordinator does this when the upload is opened, so the Python and TypeScript clients needed no change.

**Tests.** `a_public_value_that_is_not_below_the_modulus_gives_a_failed_job` in `api/bad_input.rs`, and the one after it.
