# The leader kept witnesses that it had deleted

**Found by** [the soak](soak-takes-load-for-leaks.md), in which the leader's memory rose from 50 to 260 MiB.

**Cause.** The leader holds each uploaded pack in memory, to send its slices inside orders. Only later packs pushed one out, at 256 MiB. So witnesses also stayed there long after their jobs.

**Fix.** The collector drops a folder's packs from memory as it deletes them. That costs one pass over at most 4,096 names.

These are the leader's resident MiB on the embedded stores, with two workers and jobs of 2^12 gates. The two ran side by side, once.

| after so many jobs | 250 | 500 | 1,000 | 1,500 |
|---|---:|---:|---:|---:|
| dd873cc9 | 87 | 101 | 126 | 152 |
| with the fix | 81 | 85 | 85 | 86 |

The soak [has passed since](soak-takes-load-for-leaks.md).

**Test.** `a_collected_witness_leaves_the_leaders_memory` in the coordinator's `collector.rs`.
