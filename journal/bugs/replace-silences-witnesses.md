# `restore --replace` hid the loss of a bucket that was put back

**Found by.** An independent review of the fixes to restore.

**How it showed.** The metadata store was lost, and the bucket was put back at its own address. After a plain `restore`, a worker or client that had seen later marks stopped the service. After `restore --replace` it was not heard, although nobody had given `--accept-loss`.

**Cause.** That flag excused all earlier marks. It also gave the stores another origin, and a token counts only if it has theirs.

**Fix.** The flag no longer changes whether a restore is lossless. After a lossless one the stores remember their former origin, and its tokens still count. The next restore that excuses earlier marks forgets it.

**Cost.** The record `terms` is then 16 bytes longer. ce36935 overlooks those bytes, and drops them if it leads.

**Test.** `a_restore_that_replaces_the_former_stores_still_hears_witnesses_of_an_old_bucket` in `store/tests/sealed/`.
