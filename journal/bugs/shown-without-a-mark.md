# Reads showed what no mark covered

**How it showed.** While the bucket refused writes, a skip got a 503 and was committed all the same. Reads then showed it, and the batches that it published. A rollback of etcd took them back, and a batch was published again with another statement.

**Found by.** An independent review of 5b42e6e, and an independent check of its promises.

**Cause.** So that a full bucket could still serve proofs, reads waited for a mark only if marks were succeeding.

**Fix.** The term knows which records no mark holds. A read waits for those that it shows, and is refused if the bucket takes no mark. A feed ends before the first of them. A list of jobs did too at first, and the check of the promises showed that this passes for jobs that are gone, so it is refused. A `conflict` tells what became of a batch, so it waits too.

**Tests.** `api/rollbacks.rs`: `nothing_is_shown_that_no_mark_holds_and_all_else_still_is`.

**Cost.** While marks are refused, a tenant's batches are hidden from its first unmarked one on.
