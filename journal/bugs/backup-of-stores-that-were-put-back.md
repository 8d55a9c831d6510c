# A backup of stores that were put back exited with 0

**Found by.** Reading, and then a test.

**How it showed.** Both stores were put back while the coordinator was stopped. Its `--seen-marks` knew better, but `backup` exited with 0. An operator who then deleted the earlier backup would lose the last copy of the later time.

**Cause.** Only the coordinator and `restore` read that file.

**Fix.** `backup` reads it too, before it takes the records. If they lack a mark for which a coordinator would refuse them, it finishes the backup, says so, and exits with 1.

**Test.** `api/both_stores.rs`: `a_backup_of_such_stores_says_that_it_is_behind`.
