# The note of an accepted loss hid the next one

**Found by.** An independent test of restores and upgrades.

**How it showed.** A restore gave up a circuit's keys and a proof. The operator backed up, and the tenant made both again. The bucket was lost again, and `restore` from that backup exited with 0 and listed nothing.

**Cause.** Keys and proofs are named by their contents, so they came back under names that were [noted as given up](accepted-loss-fails-backups.md). Only the next backup ended a note, and nothing ended one in an earlier backup.

**Fix.** A backup's notes count only if the restore goes on from that backup's own records. In the bucket, a note ends when a tenant registers the circuit or calculator again, sends the witness again, or has the proof made again.

**Cost.** A second loss of the bucket lists the first one's blobs again, and needs `--accept-loss`. Each registration, and each proof that is a blob, takes one more listing.

**Keys that the leader mends.** At first a key that the leader put back by itself, from its cache or from a worker, kept its note until the next backup. Both now go through `Blobs::put_back`, which ends the note.

The cut key needed more. A restore that gives it up cannot name its shards, so its note stands for all of them. Ending that note alone would have failed every later backup for shards whose loss was accepted. Keeping it hid the loss of any shard. So each term reviews the notes of each circuit whose cut key it can read: what is sound loses its note, and what is still lost gets one of its own. That also covers a leader that dies between the write and the note, and the notes that the previous release left. It costs each term one listing for each tenant, beside its other work.

**Tests.** `what_was_given_up_and_made_again_is_missed_when_it_goes_again`, `a_key_that_the_leader_mends_from_its_cache_is_missed_when_it_goes_again` and `so_is_a_cut_key_that_has_come_back_and_each_shard_that_it_stood_for`.
