# A backup won the election from a standby

**Found by.** An independent check of clients' records against the promises.

**How it showed.** The leader's machine lost its link to the bucket while `backup` ran there. The backup was elected, and a sound standby waited 16 s.

**Cause.** A backup stands for election in case the service is stopped, and did so as eagerly as any coordinator.

**Fix.** It leaves each election to others for two seconds. After half a minute it stops deferring, since coordinators that keep refusing their stores would always win.

**Cost.** A backup of a stopped service on etcd takes two seconds longer.

**Tests.** `a_backup_leaves_a_vacant_lead_to_a_standby_that_defers`, in `api/backup.rs`.
