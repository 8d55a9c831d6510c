# One tenant could fill etcd, or stall the core

**How it showed.** A tenant named a proved statement for batch after batch, which put a proof of 92 KB into etcd twice each time. At the quota nobody could be elected. A flood of skips made each of its calls copy all of its records.

**Found by.** An independent review of 5b42e6e.

**Cause.** The window moved on with publication, however far the archive lagged, and a record could hold 96 KiB.

**Fix.** The window stops moving once the archive lags, so a tenant has at most about 1,100 records of jobs. Values of over 8 KiB go to blobs. Cancelling and retrying leaves a record of each run, so a tenant also waits while 256 of its runs have no receipt, and receipts wait for the archive.

**Tests.** `coordinator/tests/core/quota.rs`: `a_tenant_is_held_back_while_its_archive_lags`, and the test after it.

**Cost.** A tenant ends batches no faster than they are archived. A large proof, manifest or receipt costs a PUT.
