# `backup` exited with 0 although blobs or records were damaged or gone

**How it showed.** With a witness, a shard or evidence flipped or deleted, or two records gone from etcd, the backup lacked them and said nothing. It also read whole whatever a tenant had put at a granted URL.

**Found by.** An independent review of 5b42e6e.

**Cause.** It copied what the bucket listed, and took its records from a scan of etcd that nothing checked.

**Fix.** It takes the records from the leader's memory, and copies exactly what they name, each blob with its own check. Of a pack it reads only the range that the manifest names.

**Tests.** `api/backup.rs`: `a_backup_names_a_damaged_witness_shard_or_bundle_…`, `a_backup_has_what_the_leader_knows_and_nothing_that_no_record_names`.

**Cost.** Checking evidence reads the keys that it names. Open uploads are no longer copied.
