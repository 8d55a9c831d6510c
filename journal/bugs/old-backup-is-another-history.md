# After a restore, an old backup was refused as another history

**Found by.** An independent review.

**How it showed.** A backup was made in format 6, and the deployment was upgraded and later restored. `restore --from` that backup, to bring back a lost blob, was refused as "two histories". A backup that was over 256 terms old would have fared the same.

**Cause.** A state that is too old to compare by its terms was taken for an ancestor only if it had the same `history`, which every restore changes.

**Fix.** The records keep, for each restore, the history that it went on from and that history's last mark. A state up to that mark is an ancestor. A later one is not, so a rehearsal still never passes for production. Format 6 kept no such list, so a backup from before one of its own restores is still refused beside later stores.

**Test.** `store/tests/sealed/`: `a_backup_from_before_the_upgrade_is_of_the_same_history_after_a_restore`.
