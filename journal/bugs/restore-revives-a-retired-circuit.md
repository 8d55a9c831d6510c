# A restore from the archive revived a retired circuit

**Found by.** An independent test of the operator's tools.

**How it showed.** After the loss of etcd and the marks, a retired circuit was listed again without its keys, and the next backup exited with 1.

**Cause.** Registrations are archived, and retirements are not.

**Fix.** A circuit comes back as retired if its mark in `cuts/` is gone, which is the first thing that a retirement deletes.

**Cost.** A circuit whose shards were all kept, as for another tenant, still comes back. `restore` lists that with all else that was not archived.

**Tests.** `a_restore_from_the_archive_alone_…`, in `api/backup/lost_bucket.rs`.
