# One valid job killed the workers again and again

**How it showed.** A batch of 64 slices of 9 bytes had one chunk of 8.5 GB. Workers of 2 GiB died, were started again, and were given it again.

**Found by.** An independent review of 5b42e6e.

**Cause.** Nothing bounded a chunk's memory. A worker also kept 2 GiB of caches on top of two chunks in hand.

**Fix.** [The price](one-job-kills-every-leader.md) bounds a chunk. `--memory-size` now covers the requests in hand too: the caches give way to them, and a second starts only if both fit.

**Test.** `a_batch_whose_chunk_no_process_could_hold_is_refused_at_once` in the API tests, and the worker's `a_second_request_starts_only_if_both_fit_in_memory`.

**Cost.** The default is 1.5 GiB for everything, where it was 2 GiB for the caches alone. A worker that holds very many chunks rebuilds more of them, unless it is given more.
