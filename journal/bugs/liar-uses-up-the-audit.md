# One liar could leave honest workers unpaid

**How it showed.** A key spoiled most chunks of a job, which was then cancelled. The audit replayed every answer in those chunks until the tenant's allowance ran out, and each worker with one left over was `unchecked`.

**Found by.** An independent review of [an earlier fix](liar-hides-behind-a-convict.md). The author found the same in proved runs, where only one worker for every eight chunks was sampled, and the rest lost their `redone` lines.

**Cause.** The search for a hidden liar drew on the allowance for samples, and took a replay for each step.

**Fix.** [That search](second-liar-goes-free.md) now computes only the liar's own steps, and takes nothing from the allowance: a key has paid for it. In a proved run it clears honest answers with no sample.

The expected failure asked that only four chunks be read. A false commitment and a false opening fail the same check, so no search that reads four chunks can find a second liar in a fifth. Its replacement bounds the work by the liar's own steps.

**Tests.** `one_liar_cannot_use_up_the_audit_of_an_unproved_run` and `every_honest_worker_is_paid_for_a_spoiled_attempt_…` in the coordinator's `audits.rs`, and `the_audit_of_an_unproved_run_computes_only_…` in `blame.rs`.

**Cost.** The allowance no longer bounds all of an audit.
