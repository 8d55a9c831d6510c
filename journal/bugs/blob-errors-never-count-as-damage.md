# A blob that gave an error was never taken for lost

**How it showed.** With one bad sector under a cut key, nobody could lead, although its copy was sound. With one flipped bit in a block of Garage's, a job hung, and registering again did not mend a shard.

**Found by.** An independent review of 5b42e6e.

**Cause.** Only wrong bytes and a 404 counted as a loss, and only a loss led to the second copy. Garage also keeps equal bytes once, so both copies were one block.

**Fix.** [A rule](../../docs/damage.md#a-blob-that-gives-an-error) that looks at who ended the read and where, and never at the error's words. The copy is read after any error, and a blob that cannot be read is written again by whoever has its bytes. On S3 a copy is stored inverted.

A simpler rule was tried: any error is damage if the store answers a probe. It failed a job on a passing 404. A probe also says nothing of Garage's disk for blocks, so the rule now reads another large blob.

An independent review then broke the first version in three ways. A store that mixed 503 with 500 failed a job, so any other failure now clears the suspicion. A store that shed large answers failed one too, so a cut read goes on in small pieces.
And a store that failed every read got seventy times as many requests as before, so readers now wait during an outage, and share one check of the other blobs.

**Tests.** In the lab's `stores/transfers.rs`: `a_bad_block_is_damage_…`, `so_is_a_file_that_gives_errors`, `one_bad_block_takes_one_copy_…`, and `a_store_that_is_busy_or_failing_or_partly_absent_has_no_damage`.
In `api/damaged_blobs.rs`: `blobs_that_give_errors_keep_nobody_from_leading_…`. The damage test `nor_does_a_blob_that_gives_errors` tries every kind of blob.

**Cost.** Damage of this kind is believed after 20 s. A store that fails one blob for longer than that, serves others, and then recovers, fails that blob's job as `witness_lost`; the tenant submits it again.

Some of these tests were replaced in f0cbb35c, since which nothing is given up for a blob that only gives errors.
