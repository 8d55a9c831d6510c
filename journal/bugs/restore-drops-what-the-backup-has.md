# After the loss of the bucket, a restore dropped proofs that the backup had

**Found by.** An independent tester of the operator's commands.

**How it showed.** Batches were published and backed up, and later archived. The bucket was lost, and `restore --from` ran beside the metadata store. Those batches and their receipts then answered 503 for good. So did every page of proofs that reached a lost batch, even for the sound ones before it.

**Cause.** The backup had them among its records, and not yet in its archive. The restore went on from the later records, and looked for archived ones only in the backup's archive.

**Fix.** The backup's final jobs and its receipts fill whatever the archive lacks, with their blobs. Its verdicts go back into the metadata store if their page is lost. A backup of another history is refused before that. A page of proofs now ends before a batch that cannot be read, and the error at that batch names it.

**Test.** `api/backup.rs`: `a_lost_bucket_gets_back_what_was_archived_only_after_the_backup`.
