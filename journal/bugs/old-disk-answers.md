# A single coordinator answered from an old disk

**How it showed.** Its folder was put back to a snapshot, and a batch was published twice, with two statements. If `--seen-marks` named a place that could not be written, `doctor` still passed.

**Found by.** An independent review of 5b42e6e, and an independent check of its promises.

**Cause.** The only witness was a file on that same disk.

**Fix.** Workers and clients keep a token for the latest mark, and show it when they return. Its MAC covers the deployment, the bucket's address and the restore that first filled that bucket, so a hostile one cannot raise a false alarm. After a cold start the leader holds its answers until the workers that it knows have reported, for at most three seconds. A `--seen-marks` that cannot be written stops the coordinator and fails `doctor`.

A first version tied the token to the latest restore of any kind. An independent review showed that a rollback to before a restore then went unseen, and that `restore` passed over the coordinator's own file. It now reads that.

If no witness returns, nothing can tell: the service has the state and the inputs of a run in which the lost time never happened.

**Tests.** `api/both_stores.rs`: `a_worker_stops_a_single_coordinator_whose_disk_has_gone_back` and the two after it. `check_marks` in `clients/faults.rs` checks the header in all three clients.

**Cost.** An optional field in the worker protocol, and a header in the API.
