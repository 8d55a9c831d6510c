# A passing store fault hid a circuit's proofs

**Found by.** An independent test of suspected losses, on real processes.

**How it showed.** A coordinator with an empty key cache took over while both copies of a cut key gave errors. The live job failed, and the circuit's published proofs were refused for the rest of the term.

**Cause.** [Errors counted as a loss](errors-pass-for-a-loss.md), and a lost cut key was never read again.

**Fix.** The key stays unread while it gives errors, so its jobs wait. One that is really lost is read again every ten seconds, and used if it comes back.

**Cost.** Two reads every ten seconds for each lost cut key.

**Tests.** `a_job_and_its_circuit_outlast_errors_of_both_copies_of_the_cut_key`, in `api/bad_bucket/unreadable.rs`.
