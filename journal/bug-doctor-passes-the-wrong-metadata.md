# `doctor` passes a metadata store on which nobody can lead

**Found by.** An independent tester of the operator's commands.

**How it showed.** It exited with 0 for an empty or foreign etcd beside production's bucket, and with both embedded metadata files destroyed. A coordinator refuses all of these.

**Cause.** It asks each etcd only who leads, and prints the bucket's owner without comparing it with anything. It does not open the embedded files.

**Still open.** No fix has been tried. `doctor` must be safe beside a running service, so it takes no term, and records are read only through a term. A fix needs a way to read the record `deployment` without one.

**Tests.** `it_fails_an_etcd_that_is_not_the_buckets` and `it_fails_embedded_metadata_that_is_destroyed`, in `crates/service/cli/tests/api/doctor.rs`. Both are expected to fail.
