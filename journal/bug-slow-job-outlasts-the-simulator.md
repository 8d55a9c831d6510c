# A slow job and a late trial outlast the simulator's limit

**How it showed.** Seed 730170056 fails with "no end in sight". An unsolved run and its journal are left 300 s after the last fault.

**Cause.** Its one job takes 207 s, with a damaged key, two damaged packs and two liars. It took exactly as long at ce36935, where the seed passed. Why it is so slow is not known.
The receipt then waits a minute for the key. Since [late trials](bug-key-mended-too-late.md), the run is also kept until the mended key is read, which takes up to another minute.

With 100 s more, as an experiment, the seed ends and keeps every promise. The limit is unchanged.

## Still open

No fix was tried. The 207 s are what to look into. `a_seed_with_a_slow_job_and_a_late_trial_ends_in_time` is expected to fail.
