# An observer of a rollback stopped counting

**Found by.** An independent reading of what the manual admits.

**How it showed.** Both stores were put back, and the only observer returned after 256 terms, or after the receipt key had changed. The service went on, and used numbers again. A standby's file could also be six seconds behind.

**Cause.** The record of terms forgot all but 256. A token's MAC was made with the present receipt key. An idle standby asked only for the next mark of the term that it knew, and saved nothing as it stopped.

**Fix.** Older terms move to records of 256 each, with 32 bits of the nonce. A collision can only hide a rollback, and never raises a false alarm. The stores keep the key of their first tokens, and go on using it. A standby looks at once when the leader changes, and in cell 0 it looks and saves as it stops.

We thought of archiving old terms in the bucket. Each check would then need a read that can fail, and backups would need one more kind of blob.

**Cost.** About ten bytes of metadata for each term, for good. Whoever can read the records can forge a token, and so stop the service. [Backups no longer have the key](backup-holds-the-key-of-tokens.md). A new receipt key and `restore --accept-loss` end that. A standby that is killed still misses up to a second of marks: to close that, each answer would have to wait for a standby.

**Tests.** `a_witness_is_heard_after_any_number_of_terms`, `a_client_counts_after_the_receipt_key_has_changed` and `a_standby_that_is_stopped_remembers_all_that_was_shown_until_then`.
