# A benched liar failed a true job

**Found by.** A review of [an earlier fix](benched-worker-holds-a-job.md). An independent test of suspected losses showed it on real processes.

**How it showed.** A circuit's shards were lost, and a liar whose trial waited for them was benched. The honest worker was paused for 25 s. The next job went to the liar, and failed within 3 s.

**Cause.** A run that has waited for long asks the benched workers. If its proof then failed, blame lacked the key, and that failed the job.

| option | |
|---|---|
| Never ask a benched worker | It may be honest, and the only worker. That was the earlier bug. |
| Let the run wait in its blame | The honest worker returns to a job that cannot use it. |
| Rewind the run with no verdict | The liar would see new challenges in the same run. |
| **Give the job a fresh run, and bar that worker** | Chosen. The spoiled run keeps its journal, and convicts once the key is mended. |

A barred worker gets no work of that circuit until then. So each benched key costs a job one run at most under one leader.

A test of this fix found that an election cleared the bench. The next leader now benches the worker again, if its audit leaves only that one untried.

**What is left.** A lie by a worker that is not benched still fails its job if the key for its trial is lost. The reason names the key, and is how the tenant learns to register the circuit again.

**Cost.** If only barred workers are left, the job waits for another until its deadline.

**Test.** `if_it_lies_again_that_job_waits_for_an_honest_worker`. It replaces the case of `but_a_job_that_nobody_else_answers_is_given_to_it_and_ends` that demanded the failure.
