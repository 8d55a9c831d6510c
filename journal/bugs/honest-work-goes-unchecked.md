# Honest work went unpaid as `unchecked`

**How it showed.** An independent review of a changed test noted that a receipt could leave an honest worker's lines `unchecked`, for which a market pays nothing.

**Cause.** [An audit](../unvouched-work.md) paid only the workers whom it had sampled, and reading the code showed six ways to miss one.

| a worker got no sample when | now |
|---|---|
| its tenant's allowance had run out | The allowance limits only the samples on which no pay depends. |
| eight runs of its tenant already waited for an audit | Every run waits. |
| the drawn answer's key or slice was damaged | Another is drawn. If none can be replayed, the receipt waits for [the key](late-convict-is-paid.md) or [the witness](damaged-slice-frees-a-liar.md). |
| the manifest was damaged | The receipt waits for the witness. |
| the stored replies were lost | A signature names its answer's digest, so it can be sampled alone. |
| the audit panicked | The run is left to the next leader, as when its receipt panics. |

The two limits protected the leader from a tenant that keeps cancelling. We weighed three ways to do without them, and built the last.

| option | why not |
|---|---|
| Let the fleet replay the samples | Two workers can collude, so the leader would still have to sample. It also needs a new kind of request, and pay for it. |
| Let audits wait until the allowance has refilled | A run of 256 workers with chunks of 2^16 takes 512 s of allowance. After 64 missed deadlines the last receipt would wait nine hours beside an idle leader. |
| **Audit at once, one run at a time, and first for the tenant that has used least** | Chosen. |

The queue needs no bound of its own. A tenant is already held back when too many of its runs lack receipts, or too many of its witnesses have yet to be deleted.

**Tests.** `honest_work_is_paid_however_many_runs_wait_and_with_no_allowance_left` and the next in the coordinator's `audits.rs`, and the last four in `late_trials.rs`.
The test of a liar's receipt in `operator/receipts.rs` no longer accepts `unchecked`. Nor does the checker, unless a witness or the run's journal was damaged.

**Cost.** A tenant that keeps cancelling can keep one replay running on the leader, where it had about a tenth of a core.

**What no fix can do.** If the data for all of a worker's answers is destroyed and never comes back, nothing can tell its work from garbage. Those lines stay `unchecked`, since a worker that sends only garbage must never be paid.
