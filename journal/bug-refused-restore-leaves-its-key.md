# A restore that ends in an error leaves the backup's receipt key

**Found by.** An independent tester of the fixes.

**How it showed.** `restore --from` refused another deployment's backup, and left that deployment's receipt key in `--dir`. The right backup was then refused, with the advice to move the key away.
From the code, a coordinator would sign with the foreign key after a plain `restore`. That was not run.

**Cause.** `restore` copies the key first, so that a coordinator that is started meanwhile does not make its own. It removes it again if it declines a loss, but not if it ends in an error.

**Still open.** No fix has been tried yet. The key should go after an error that comes before the stores are fenced. After that point it must stay, for the reason above.

**Test.** `tests/known_issues/bug_refused_restore_leaves_its_key.py`. It is expected to fail.
