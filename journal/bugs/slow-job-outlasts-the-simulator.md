# A slow job and a late trial outlast the simulator's limit

**How it showed.** Seed 730170056 failed with "no end in sight". An unsolved run and its journal are left 300 s after the last fault.

**Cause.** Its one job takes 207 s, with a damaged key, two damaged packs and two liars. It took exactly as long at ce36935, where the seed passed.
The receipt then waits a minute for the key. Since [late trials](key-mended-too-late.md), the run is also kept until the mended key is read, which takes up to another minute.

**Fix.** The job was waiting for [a worker that sat on a step that nobody had timed](job-stands-still-in-a-seed.md). With that fixed, the seed ends within the unchanged limit.

**Test.** `a_seed_with_a_slow_job_and_a_late_trial_ends_in_time`.
