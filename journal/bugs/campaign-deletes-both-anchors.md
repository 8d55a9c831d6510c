# The campaign sometimes deleted both anchors

**How it showed.** `the_promises_hold_under_faults_and_each_check_can_fail` failed once in CI. Three seconds after `damage-blobs` killed the leader, the next one refused the stores: "the bucket has been emptied or put back".

**Cause.** The test's. That fault harms some blobs of each kind, and spares the other copy of each. It tells kinds and copies by their names, so it took `anchors/first` and `anchors/second` for two kinds with one blob each, and harmed both. One of its five harms is deletion, so one run in 25 deleted both.
A bucket that lacks both [is refused on purpose](emptied-bucket-passes-for-sound.md), and the fault then waits for a leader before it puts anything back.
The failed run's folder was gone. But with both deletions forced, the campaign failed with the same words, and with the fix it passed.

**Could the service go on?** It could look for other old blobs. But a tool that empties a bucket goes in the order of names, so the anchors go first, while all else is still there. The refusal is right.

**Fix.** The fault does not delete the second anchor if it has deleted the first. The other 24 pairs of harms still happen. The store's own tests delete each anchor alone, and both.
