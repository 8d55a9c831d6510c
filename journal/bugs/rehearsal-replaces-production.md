# A confirmed rehearsal replaced production's results

**How it showed.** A copy of etcd was restored on production's bucket and confirmed. It archived other proofs and receipts under production's numbers, and deleted its witnesses. `--confirm` also confirmed the rehearsal when it was given production's etcd.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** A restore went on from the metadata store that it was given, however old, and so began a second history in one bucket.

**Fix.** A restore goes on from the bucket's latest mark, so there is no second history and nothing to confirm. Records know which marks led to them, so a metadata store of another history is refused before anything is written. An independent review found that a store which had forgotten its oldest terms took all lower numbers for its own past, and that an upgrade confirmed a provisional restore in silence. Age now counts only within one `history`, and such a restore keeps this version from leading.

**Tests.** `api/drills.rs`. `store/tests/sealed/`: `a_rehearsals_metadata_store_never_takes_productions_bucket`.

**Cost.** What tenants submit to a rehearsal on production's bucket becomes real.
