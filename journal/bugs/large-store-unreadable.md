# No new leader could read a large metadata store

**How it showed.** With 380 MiB in etcd, each term timed out in its first scan.

**Found by.** An independent review of 5b42e6e.

**Cause.** A page was sized by the records of the page before. After many small ones it asked for thousands of large ones.

**Fix.** A page has at most 256 records.

**Tests.** In `etcd/term.rs`: `large_records_that_follow_small_ones_…`.

**Cost.** More round trips for a store of many small records.
