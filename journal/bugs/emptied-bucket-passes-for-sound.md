# A bucket that was emptied under its leader passed for a sound one

**Found by.** An independent test of the operator's tools.

**How it showed.** The leader stayed ready, and a later one led. `doctor` and `restore` both exited with 0, although every key and archived proof was gone.

**Cause.** Only the start of a term looked for its earlier marks. A running leader looked only for rivals, and its next mark made the bucket look up to date.

**Fix.** After each mark the leader also looks for the one before. If that and the two before it are gone, it leaves an alarm and stops. A listing that lacks the new mark too proves nothing, and one or two lost marks are only damage.

**Cost.** Nothing while marks are there. Such a restore needs `--accept-loss`, even if its backup has everything.

**Tests.** `a_bucket_that_is_emptied_under_a_term_…`, in the store's `sealed/marks.rs`.

## Still open

A tool that lists and then deletes spares the marks that were written in between, so the leader goes on. Each lost blob is reported when it is read, and `backup` and `restore --from` find them all.
A blob that is written once and never tidied, and that each term looks for, would show it. That has not been tried.
