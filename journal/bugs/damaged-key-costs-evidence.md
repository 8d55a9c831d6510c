# One damaged key kept sound evidence out of every backup

**Found by.** An independent tester of the operator's commands.

**How it showed.** A bit flipped in the shard of a chunk that had a verdict. Each backup named the shard and the evidence, and copied neither. After a restore the shard could be made again, and the evidence was gone for good.

**Cause.** Evidence is filed without its keys, and can be checked only with them. What could not be checked was not copied.

**Fix.** The second copy of a bundle now has its keys, and can be checked alone. What still cannot be checked, such as a bundle of format 6 whose key is gone, is copied as it is, in a restore too. It is named all the same.

**Test.** `api/backup.rs`: `a_backup_names_a_damaged_witness_shard_or_bundle_and_a_restore_mends_the_bucket`.
