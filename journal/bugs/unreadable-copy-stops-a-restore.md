# One unreadable copy stopped `backup` and `restore`

**Found by.** An independent test of [the fix for errors](errors-pass-for-a-loss.md), which had caused it.

**How it showed.** Both exited with 2 if the first copy of a bundle, or of a backup's records, gave errors. The second copy was sound.

**Cause.** These readers turned to the second copy only after a loss, and errors had stopped being one.

**Fix.** They turn to it after any lasting failure. So does the search for the keys that evidence names. A page of verdicts that was given up also stays so while it gives errors.

**Cost.** None.

**Tests.** `a_restore_goes_round_a_copy_…`, in `api/backup/lost_bucket.rs`.
