# The check of the promises took a destroyed verdict for none

**How it showed.** Seed 82010 reported P44, a second challenge with no verdict. The leader had recorded one 11 ms before that challenge. Every disk was destroyed 71 ms after it, and a backup was restored.

**Found by.** An independent run of the check.

**Cause.** The checker knew only the verdicts that a client had read. P41 had the same gap.

**Fix.** A verdict in a coordinator's log now counts, but only if all of these hold:

- It names a liar of that run, and is from before the second challenge.
- The next disaster may lose it: both stores go back, or every disk is lost, to a time before the verdict.
- The market had not read the feed to its end between the challenge and that disaster.

A leader logs a verdict before it is durable, so trusting the log alone would have hidden the very bug that P44 is about. The market reads the feed a few times a second, which leaves a window that short.

**Test.** `scripts/check-promises doctor FOLDER P44` forges that scene, which the earlier checker reports and this one does not. It also forges it with no logged verdict, with a read of the feed, and with a disaster that may lose nothing. All three are caught.
The record of seed 82010 is gone, and was not judged again.

## With several cells

Seed 806070 reported P41, P42 and P44 for a verdict of cell 1, 14 ms before the second challenge and 0.3 s before every disk was destroyed. The market had read cell 0's feed in between, and the checker took that for a read of both.
Only a read of the tenant's own cell counts now, or of any cell if the record does not show which that is. The same record then passes. `doctor` forges both reads.
