# A backup lacked the key that signs receipts

**How it showed.** A single coordinator that had made its own key was restored into a new folder. It made another, and the market's `tally` never passed again.

**Found by.** An independent review of 5b42e6e.

**Cause.** The key was in `--dir`, outside both stores.

**Fix.** `backup` copies a `receipts.key` that is in `--dir`, and `restore --from` puts it back unless one is there.

**Tests.** `api/backup.rs`: `a_restore_that_has_stopped_is_finished_only_from_its_backup`.

**Cost.** Such a backup holds a private key. Its folder is private already.
