# `doctor` passes a metadata store on which nobody can lead

**Found by.** An independent tester of the operator's commands.

**How it showed.** It exited with 0 for an empty or foreign etcd beside production's bucket, and with both embedded metadata files destroyed. A coordinator refuses all of these.

**Cause.** It asks each etcd only who leads, and prints the bucket's owner without comparing it with anything. It does not open the embedded files.

**Fix.** The check `records` reads the metadata store without a term, and puts it to the same function as a coordinator that has been elected. So it also fails a store that is old, or older than what `--seen-marks` remembers.
etcd is read at one revision. The embedded files are copied into memory until two copies agree, so they are neither locked nor changed.
A leader may be writing marks meanwhile, so the bucket is listed before and after: the store must know every mark of the first list, and need not know those that were named after it was read.
If a leader changes the store faster than it can be read, the check passes and says so.

**Tests.** `it_fails_an_etcd_that_is_not_the_buckets` and the next three, in `crates/service/cli/tests/api/doctor.rs`.
`it_passes_beside_a_running_service_and_leaves_nothing` expected a pass for production's etcd beside an empty bucket, which was this bug.

**Cost.** `doctor` reads the whole metadata store.
