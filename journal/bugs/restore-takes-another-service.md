# `restore` took another service's backup

**Found by.** An independent test of backup and restore.

**How it showed.** After both stores were lost, a staging service's backup was restored with exit code 0, and published batches had other statements. `restore --cell 1` did the same beside a running cell 0.

**Cause.** A backup was compared only with the stores that it went into, which were empty. The seen marks were asked only about the backup's own deployment.

**Fix.** Before anything is written, the deployment of the backup's cell 0 must be one that this machine's coordinator has served, if it has served any. With `--cell` it must be that of cell 0's bucket, if that answers.
It is a refusal, and not a loss that `--accept-loss` waives: the right backup usually needs that option too. Cell 0's list of cells cannot decide, since a cell that was given up keeps its old id there.

**Cost.** A machine that moves to another service must have its `--seen-marks` moved away. A machine that remembers nothing, beside empty stores, cannot tell whose backup it is given. [Its observers can](new-machine-takes-any-backup.md).

**Tests.** `another_services_backup_is_refused_…`, in `operator/cells/wrong_backups.rs`.
