# The note of an accepted loss hid the next one

**Found by.** An independent test of restores and upgrades.

**How it showed.** A restore gave up a circuit's keys and a proof. The operator backed up, and the tenant made both again. The bucket was lost again, and `restore` from that backup exited with 0 and listed nothing.

**Cause.** Keys and proofs are named by their contents, so they came back under names that were [noted as given up](accepted-loss-fails-backups.md). Only the next backup ended a note, and nothing ended one in an earlier backup.

**Fix.** A backup's notes count only if the restore goes on from that backup's own records. In the bucket, a note ends when a tenant registers the circuit or calculator again, sends the witness again, or has the proof made again.

**Cost.** A second loss of the bucket lists the first one's blobs again, and needs `--accept-loss`. Each registration, and each proof that is a blob, takes one more listing.

**Left.** A key that the leader mends by itself, from a cache or a worker, keeps its note until the next backup or registration.

**Tests.** `what_was_given_up_and_made_again_is_missed_when_it_goes_again`.
