# An elected coordinator hung for ever, and kept the term

**How it showed.** A replaceable record was damaged, and the bucket stalled during the election. No standby could take over.

**Found by.** An independent review of 5b42e6e.

**Cause.** Deleting that record waited for a mark, which nobody was yet writing.

**Fix.** No commit waits for a mark any more.

**Tests.** `api/full_stores.rs`: `a_term_that_has_to_mend_a_record_while_the_bucket_is_full_does_not_hang`.
