# This version's backup of format 6 was no way back

**Found by.** An independent tester of the operator's commands.

**How it showed.** The new program backed up stores that were still in format 6. The earlier version restored that backup, exited with 0, and could read no archived job or receipt.

**Cause.** The backup sealed each record of the archive anew, always in format 7. It mended a damaged copy in the bucket likewise.

**Fix.** A backup writes the archive in the format of its records.

**Test.** `api/upgrade.rs`: `what_an_earlier_build_stored_outlasts_the_metadata_store_and_its_backup_is_restored`.
