# Strangers who downloaded their copies exhausted the store

**How it showed.** In the simulator, with placement rigged and a store of 900 MB/s, a job took 107 s.

**Found by.** [An earlier independent review](../reviews/README.md) noted the failure, and an independent review of 5b42e6e listed it as a bug.

**Cause.** The backstop gave copies to any number of strangers, and to honest workers at random. Nearly every copy was a download.

**Fix.** Copies to strangers are rationed by the bytes of their inputs. That alone left 69 s. The first copy now also goes to whoever last answered for the chunk.

That a worker could use one URL again and again was [a bug of its own](url-serves-without-end.md).

**Checked again** at 80150ee, because two rows of the reviews still called this open. With seeds 0 to 3 and the limited store, the slowest of ten jobs took 42.9, 42.5, 41.2 and 43.4 s, against the limit of 60.

**Tests.** `the_backstop_alone_does_so_with_a_store_of_limited_speed` in `timed.rs`, which was ignored, and `a_crowd_is_given_copies_no_faster_…` in the scheduler's `backstop.rs`.

**Cost.** If every proven worker attacks, honest strangers are found more slowly.
