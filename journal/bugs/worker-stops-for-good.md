# A worker stopped for good, and looked healthy

**How it showed.** After three downloads that trickled, a full disk or a cleared cache, it answered nothing more.

**Found by.** An independent review of 5b42e6e.

**Cause.** A download had a timeout only for each piece. The cache evicted only by its own limit, and made its folders only at the start.

**Fix.** A download must keep a pace. The folders are made when they are needed, and on a full disk the oldest keys go.

**Tests.** `a_download_lasts_as_long_as_it_keeps_its_pace_…` in `shell/fetch.rs`, and `a_cache_that_was_cleared_…` in `shell/disk.rs`.

**Cost.** A worker that gets less than 100 kB/s from the store asks the coordinator.
