# After a lost bucket the relay never posted again

**Found by.** An independent test of the clients and connectors.

**How it showed.** A relay that was up to date read the restored service from batch 0, and waited for good at a batch that was given up. The remedy for a lost proof, which is to submit its statement again, made it exit too.

**Cause.** It had no way past a batch without its proof, and took any batch that did not follow the last root for a wrong one.

**Fix.** The relay goes on past a batch that was given up. A rollup may have one statement for each such batch, and the next proof must still match its place or its root. A batch that repeats an earlier statement, and does not follow, is passed over, also if only the rollup shows what the lost batch stated. If the rollup lacks a lost batch, the relay reads the proofs again until that is back.

A node that falls behind also made the relay read every proof again. It now waits 15 s for the node first.

**Cost.** 32 bytes of memory for each batch. A reorganization to a shorter chain is acted on up to 15 s later.

**Tests.** `so_are_batches_that_a_restore_gave_up_…` and `a_batch_that_only_repeats_…`, in `relay/stalls.rs`. The two waits have no test.
