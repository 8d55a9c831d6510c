# A restore gave up a damaged record that its backup had

**Found by.** An independent review of the operator's commands.

**How it showed.** The bucket was lost, and both copies of one record in etcd were damaged. `restore --from` asked for `--accept-loss`, and then dropped that circuit, verdict or published batch, although the backup held its latest value.

**Cause.** Once the metadata store was found to be the later, the backup's records were set aside. Only a mark could mend the store.

**Fix.** The backup mends it as a mark does. If the head's sum vouches for the result, nothing is lost. Otherwise its values are taken as [those of an older mark](restore-revives-a-replaced-job.md#the-same-in-format-7) are.

An independent review broke that fix. If the damage was an old head, the backup fitted its sum, and all later records were dropped in silence. A backup may now undo no record that has a sound copy. A damaged store whose head is no later than the backup's is treated as [one with no head](headless-store-is-dropped.md).
A job on which the two then differ is given up and named unless it is final, since either may have the one that was replaced.
The review also found that a floor or a verdict which was gone, and not only unreadable, did not come back, so archived numbers were used again. Such records now come from the backup too, as does all of its archive.

**Tests.** `store/tests/sealed/`: `a_backup_mends_a_damaged_record_of_a_later_store_whose_bucket_is_lost`, `nor_is_one_whose_head_is_old` and the next.
