# A loss that was accepted failed every later backup

**Found by.** An independent review.

**How it showed.** After `restore --accept-loss` without some blob that is kept for good, each backup named that blob again and exited with 1. A new loss was then easy to miss.

**Cause.** Nothing recorded what had been given up.

**Fix.** The restore leaves a note for each such blob in the bucket, under `given-up/`. A backup names those apart, exits with 0, and carries the notes along, so restoring it needs no `--accept-loss` either. It deletes the note of a blob that is sound again, whose next loss is thus a new one. The notes are not records, since there may be thousands and every checkpoint would hold them. Losing one costs only the old complaint. A blob with a note is looked for once, and not for two seconds as others are.

**Test.** `api/backup.rs`: `a_loss_that_was_accepted_fails_no_later_backup`.
