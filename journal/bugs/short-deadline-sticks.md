# A deadline that was too short stuck to its batch

**Found by.** An independent test that played a rollup team.

**How it showed.** Neither `submit --deadline 600` nor `retry` gave the batch more time, so it held back all later ones.

**Cause.** The same witness gives the same job, and `retry` kept the job's time.

**Fix.** `retry` takes `--deadline`, in the API and in every client.

**Also tried, or left.** A longer deadline could have made a submission a new one. But the same witness must give the same result, and a late copy of a call would then start runs.

**Cost.** One option.

**Tests.** `a_retry_can_give_a_job_another_deadline`.
