# A mended proof was lost again once it was archived

**How it showed.** A lost proof was made again under another batch. When that batch was archived, the first got a 503 again, and the statement gave other bytes.

**Found by.** An independent review of 5b42e6e.

**Cause.** The archive kept the statement's first record, which named the lost blob.

**Fix.** The archive reports a statement that it already has with another proof. The leader replaces that record if its proof is lost.

**Tests.** `api/poison.rs`: `a_proof_that_was_lost_and_made_again_outlasts_its_archiving`.
