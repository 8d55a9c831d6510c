# A restore took a damaged receipt key, or none, in silence

**Found by.** An independent review of the operator's commands.

**How it showed.** A single coordinator had made its own key. One bit of the backup's copy flipped, or `backup` was killed just before its end. `restore --from` exited with 0, later receipts had another signer, and `tally` failed for good.

**Cause.** The key was copied after the records, which mark a backup as finished. And it had no check, while nearly any bytes are a key.

**Fix.** The key is copied before the records, with its address in `receipts.signer`. `restore` refuses a backup whose key does not give that address. The signer of the latest receipt would not do, since a key may have been changed since.

**Test.** `api/backup.rs`: `a_backup_whose_receipt_key_is_damaged_or_was_never_written_is_refused`.
