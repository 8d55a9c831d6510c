# A worker fetched deleted slices again with no pause

**How it showed.** A slow worker logged 905,434 failed fetches in 16 s.

**Found by.** An independent check of the promises on 5b42e6e.

**Cause.** A released run lost its slices, while its request in hand still counted as needing them.

**Fix.** Nothing is fetched for a released request.

**Tests.** `the_slices_of_a_released_run_are_not_fetched_again_…` in the worker's `core.rs`.
