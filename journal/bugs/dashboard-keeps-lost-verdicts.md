# An open dashboard kept the verdicts that a restore had lost

**Found by** an independent test of the dashboard, in Chromium.

**How it showed.** After a restore, the page showed a convict that the service had lost, and not the one that took its number.

**Cause.** It kept each verdict for good, and read more only when the count rose.

**Fix.** Every five seconds it reads each cell's last verdict again, and starts that feed anew if the evidence differs. That read is the cost.

**Test.** `followsARestore` in `tests/dashboard/browse.mjs`.
