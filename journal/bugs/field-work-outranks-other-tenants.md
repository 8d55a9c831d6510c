# Any tenant's field work went before every other's MSM

**How it showed.** A small job whose turn was first waited over 45 s behind a large one's rounds. Behind 60 short, dear jobs another went from 0.4 s to 20 s.

**Found by.** An independent review of 5b42e6e.

**Cause.** A worker started no MSM while it had field work. Turns were counted in rows, and one row can cost a hundred times another.

**Fix.** An MSM starts beside another tenant's field work whose turn is later, or before it if both do not fit in memory. Turns are counted in the plan's estimate.

**Test.** The worker's `an_msm_does_not_wait_for_the_field_work_of_a_later_tenant`, and the scheduler's `a_turn_is_as_long_as_its_job_is_dear_however_few_its_rows`.
