# Verdicts were never archived

**Found by.** An independent review.

**How it showed.** Every verdict stayed in the metadata store, and so in every checkpoint in the bucket. With `--open-admission` anybody can cause convictions. Marks would have grown slow, and in the end etcd full.

**Cause.** A verdict is also a ban, which every leader must know, so it was never moved.

**Fix.** Each 512 verdicts become one record of the archive, and leave the metadata store. A new leader reads all pages, so the feed, the evidence and the bans work as before. A backup copies the pages and their evidence, and a restore moves the count of pages past the archive. An independent tester found that a page which a restore had given up stopped the feed for good. The feed now passes over it.

**Test.** The coordinator's `recovery.rs`: `old_verdicts_leave_the_metadata_store_and_keep_their_places_and_their_bans`.

**Cost.** An election reads two blobs for each 512 verdicts, 32 at a time. The leader still keeps a few hundred bytes for each in memory. A page is stored twice, and no longer in the marks as well. So the loss of the bucket now costs the archived verdicts that are newer than the backup, with their bans.
