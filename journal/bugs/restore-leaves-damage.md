# `restore --from` exited with 0 and left damage

**How it showed.** A damaged blob in the bucket stayed, and so did another history's proof. After an interrupted run, a plain `restore` finished it without the blobs.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** It compared only the names of blobs, and imported the records first.

**Fix.** It walks the records as a backup does, checks what the bucket has, and replaces what is damaged. It refuses a bucket of another history. The records come last, and a plain `restore` on a bucket with no mark is a loss that must be accepted.

**Tests.** `api/backup.rs`: `…_and_a_restore_mends_the_bucket`, `a_restore_that_has_stopped_is_finished_only_from_its_backup`.
