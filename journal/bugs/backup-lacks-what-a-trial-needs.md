# A backup lacked keys and spares that a trial needed

**Found by.** An independent test of backup and restore.

**How it showed.** A tenant cancelled a batch and retired its circuit before the audit. After a restore the liar was not convicted, and no receipt came.

**Cause.** The leader keeps a retired circuit's shards while a journal or a doubt names them, but a backup left them out. It also left out the spare copy of a suspect's slices, which no record names.

**Fix.** A backup has those keys, and the spares in each folder that the collector keeps.

**Cost.** Such a backup is larger.

**Tests.** `a_backup_has_a_retired_circuits_keys_…` in `api/backup/lost_bucket.rs`, and the test in `backup/contents.rs`.

The script that found it once failed its set-up with "the audit is over already". It kills the leader after the first barrier, and counts on a slow worker to hold the job. That worker is hedged, so in five runs the liar was convicted 0.08 to 0.10 s later. With the liar slow too, as `lie:wires,wait:400`, each barrier takes 0.4 s.
