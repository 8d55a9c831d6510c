# A damaged copy of a pack was not mended

**The problem.** The embedded store keeps each pack twice, and the leader should mend one copy from the other. When it read a slice for a worker, it served the second copy and left the first damaged. It also logged the sound copy as damaged. One more fault would then have lost the witness. 85404b6c does the same.

[A review](../reviews/packs.md) saw `mended=false` in a log, after it had damaged the first copies. Its first guess was that a backup had cut the pack short, but the bug showed with no backup.

**The cause.** A reader for a worker takes at most the slice's length, since a tenant's URL could once store a blob of any size. The mend reads the whole pack, and inherited that limit. So every pack counted as too long, and thus as damaged.

**The fix.** The mend reads with no limit. The embedded store gives no URLs, so only a coordinator has written its packs. A limit of the largest pack would have added a constant that the store does not know.

The test is `a_reader_that_takes_only_its_own_slice_mends_the_whole_pack`.
