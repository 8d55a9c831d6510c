# A cell was added on another service's bucket

**Found by.** An independent test of the operator's tools.

**How it showed.** `cells --count 2` exited with 0, and listed a cell that could never lead. New tenants were placed there.

**Cause.** A bucket that had a deployment was taken for a founding that had been cut short.

**Fix.** Such stores are listed only if they belong together, and hold no record. At first a restored service took any that belonged together. An independent test then showed one tenant another service's batch.

**Cost.** A cell that a restore forgot, and whose table is added only afterwards, needs another `restore`.

**Tests.** `no_cell_is_added_on_a_bucket_…`, in `api/backup/own_stores.rs`.
