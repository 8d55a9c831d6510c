# A bucket that was emptied under its leader passed for a sound one

**Found by.** An independent test of the operator's tools.

**How it showed.** The leader stayed ready, and a later one led. `doctor` and `restore` both exited with 0, although every key and archived proof was gone.

**Cause.** Only the start of a term looked for its earlier marks. A running leader looked only for rivals, and its next mark made the bucket look up to date.

**Fix.** After each mark the leader also looks for the one before. If that and the two before it are gone, it leaves an alarm and stops. A listing that lacks the new mark too proves nothing, and one or two lost marks are only damage.

**Cost.** Nothing while marks are there. Such a restore needs `--accept-loss`, even if its backup has everything.

**Tests.** `a_bucket_that_is_emptied_under_a_term_…`, in the store's `sealed/marks.rs`.

## A delete that spares the latest marks

A second independent test listed the bucket and then deleted what it had listed, as `s3 rm --recursive` does. That spares the marks written in between, so the leader went on.

A coordinator's term now writes two blobs in `anchors/`, and notes that in the record of terms. If a listing shows neither, a term does not begin, a running one ends, `doctor` fails, and `restore` checks every blob. There are two, since one lost blob is only damage. No alarm is left, so a bucket that is copied back serves again by itself.

We first thought of one blob among the marks, which each listing would show at no cost. But an operator takes the last name in that folder for the latest mark.

**Cost.** A HEAD every five seconds, and a HEAD and a LIST for each term.

**Tests.** `nor_does_one_that_is_emptied_of_all_but_its_latest_marks`, and `a_bucket_that_is_listed_and_then_deleted_is_refused` on real processes.
