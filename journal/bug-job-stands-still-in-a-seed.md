# A job with a damaged pack stands still in one seed of the simulator

**Found by.** A run of fresh seeds.

**How it showed.** Seed 730160537 fails with "no end in sight". A pack of batch 1 is damaged, and the leader logs that. 300 s after the last fault that job has neither a proof nor a failure. Batch 2 is proved, and waits behind it.

**Cause.** Not known. The seed passes at ce36935, but takes another course there, so that does not show whether the bug is new. [Another slow job](bug-slow-job-outlasts-the-simulator.md) also has damaged packs, and is as slow at ce36935.

**Still open.** No fix was tried. `a_seed_with_a_damaged_pack_ends_every_job` is expected to fail.
