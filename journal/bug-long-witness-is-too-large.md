# A witness that was too long got another refusal by each way of sending it

**Found by.** An independent review of the clients.

**How it showed.** A witness of a larger circuit got `bad_request` in one call, and `too_large` in an upload. One with a byte too many got `too_large`. The API promises `bad_request` for every file that is not a whole witness.

**Cause.** The length was checked as a limit of the body, before the file's head was read.

**Fix.** That check answers `bad_request`.

**Test.** `what_is_not_a_witness_for_the_circuit_makes_no_job`, in `api/bad_input.rs`, which used to expect `too_large`.

## Still open

The API also promises a failed job for a value that is not below the modulus, and two such values give none.
A public one gets `bad_request`. No fix exists, since a job has a statement, and a statement is field elements.
A private one that no gate reads is in no slice, so it is ignored, and the proof is of a true statement. No fix was tried: every slicer would have to read the whole file once more.
