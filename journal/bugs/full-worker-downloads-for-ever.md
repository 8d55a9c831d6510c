# A worker with a full disk downloaded keys for ever

**Found by** an independent test of the fleet.

**How it showed.** With no job running, a worker with 64 KiB of room read a circuit's 16 MiB of keys from the bucket every 5 s.

**Cause.** The worker found that it had no room only after each download, and the leader repeats an order that has failed.

**Fix.** The worker first allocates a file of that size, and downloads nothing if that fails. Asking for the free space would miss a user's quota.
The leader also doubles the time between a worker's failed orders, up to 320 s.

**Cost.** One more temporary file for each download.

**Tests.** `a_key_that_cannot_be_stored_is_not_downloaded` in the worker's `shell/fetch.rs`, and `a_worker_whose_downloads_fail_is_ordered_to_fetch_ever_less_often` in the scheduler's `tests/fleet/keys.rs`.
