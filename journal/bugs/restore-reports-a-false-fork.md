# A restore that lost nothing told followers of a fork

**Found by.** An independent review.

**How it showed.** The metadata store was lost and restored from the marks, with nothing missing. Every follower of proofs then failed with `forked`, and every id of an event was refused.

**Cause.** Pages of proofs carried the receipts' `history`, which every restore changes.

**Fix.** They carry that of the latest restore which may have lost something. A restore counts as lossless if it takes all records whole from the bucket's latest mark, and has no `--accept-loss`. The bucket could still be an old copy, so such a restore excuses no witness: one who saw a later mark stops the service, and the restore that follows tells of the fork. An independent tester found that a restore at a new address hears no former witness, so that one never counts as lossless.

A restore on two stores that agree still tells of one. It is run after both were put back from snapshots, and nothing in them shows whether any time was lost. Receipts get a new `history` at every restore, as markets were promised.

**Tests.** `api/restoring.rs`: `an_older_metadata_file_catches_up_from_the_marks` and the two after it. `api/both_stores.rs`: `even_after_a_restore_from_an_old_bucket_alone`. `store/tests/sealed/`: `a_restore_from_the_marks_is_lossless_only_…`.

**Cost.** After a restore from an old copy of the bucket alone, a follower that sends no token back is told only once some witness returns, or if the operator gave `--accept-loss`. [That has since been narrowed](old-bucket-passes-for-lossless.md).
