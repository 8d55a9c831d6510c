# One job froze the fleet, even once it was cancelled

**How it showed.** A gate of 16,384 operations made one request take minutes on every worker. A circuit that alternated between two methods of derivation did the same. Another tenant waited 325 s after the job was cancelled.

**Found by.** An independent review of 5b42e6e.

**Cause.** Nothing bounded operations times rows. A release dropped only queued requests. And a worker kept 64 compiled methods, so a shard with more could make it compile at every step.

**Fix.** [The price](one-job-kills-every-leader.md) bounds a chunk's operations. A release pulls a brake, and the lane's threads unwind at their next pass of a kernel.
The number of methods that stay compiled now follows the size of the relation, and key generation plans no more than that. A fixed limit of 64 would have changed the shards of ordinary circuits.

**Test.** The worker's `a_release_stops_the_request_in_hand_and_that_is_handed_back`, the kernels' `stopping`, and the prover's `a_chunk_is_the_smaller_the_more_its_rows_hold_or_compute` and `no_shard_has_more_methods_than_can_stay_compiled`.

**Cost.** A shard with more methods than that differs from what an earlier version made. The earlier one still works, but registering again cannot mend it.
