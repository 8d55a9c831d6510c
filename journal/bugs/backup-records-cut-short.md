# A backup's file of records could be cut short in silence

**How it showed.** Cut between two records, it restored with exit 0 and without published batches. One flipped bit made the whole backup useless.

**Found by.** An independent review of 5b42e6e.

**Cause.** The file had one copy, and `restore` ignored the inventory that would have shown the cut.

**Fix.** It is written twice, and `restore` takes the better copy. Records that do not give the head's sum are a loss, which needs `--accept-loss`.

**Tests.** `api/backup.rs`: `one_damaged_file_of_records_costs_nothing_and_two_are_never_restored_in_silence`.
