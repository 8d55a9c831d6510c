# A restore that ends in an error leaves the backup's receipt key

**Found by.** An independent tester of the fixes.

**How it showed.** `restore --from` refused another deployment's backup, and left that deployment's receipt key in `--dir`. The right backup was then refused, with the advice to move the key away.
From the code, a coordinator would sign with the foreign key after a plain `restore`. That was not run.

**Cause.** `restore` copied the key first, so that a coordinator that is started meanwhile does not make its own. It removed it again if it declined a loss, but not if it ended in an error or was killed.

**Fix.** The key is copied once the restore has accepted the backup, and before it writes any record. Until then the file `receipts.key.awaited` keeps a coordinator from making its own.
Removing the key after an error would not have been enough: a kill skips that, and a coordinator may have read the key by then.

An independent review broke the first version, in which every restore removed that file at its end: after one that failed, or one from no backup, a coordinator made its own key. The file now goes only when the key has come.
It is not written beside a key, since that folder may be read-only.

**Test.** `a_backup_is_not_restored_over_another_deployment` in `api/backup.rs`, and `a_restore_gives_no_key_before_it_accepts_the_backup_and_no_coordinator_makes_one` in `api/keys.rs`.

**Cost.** After a `restore --from` that did not go through, a coordinator that has no key does not start until one does, or that file is removed. Its error says so.
