# A restore forgot a statement's proof, so it was proved and paid for again

**Found by.** An independent test that recorded clients' calls around a restore.

**How it showed.** Statements were spanned, and then repeated, so that each got a proof. After `backup` and `restore --from`, five or six of twenty were proved again when they were submitted once more.

**Cause.** [A spanned statement's record is an empty proof](repeat-inside-a-span.md), which a restore makes from the job if it finds none. It copies 16 jobs at once, so that write could land after the repeat's real record. A restore that catches up also let an empty proof keep a real one out.

**Fix.** The empty proofs are written after all of a tenant's jobs. And a job's real proof replaces an empty one, in a backup and in a restore. That also mends what an earlier copy left wrong.

**Cost.** A restore keeps one tenant's spanned statements in memory, at 32 bytes each.

**Test.** `a_restore_gives_a_statement_the_proof_that_any_of_its_batches_has`, in `api/backup/lost_bucket.rs`. It starts from the wrong record. No test forces the race itself.
