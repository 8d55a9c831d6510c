# A leader that took over a backlog published nothing for a minute

**How it showed.** Three coordinators on etcd and Garage served 100 uneven tenants, with four workers and jobs of 512 gates. The leader was killed with 2,000 jobs live, while more kept coming. No proof came within 90 s.

**Cause.** There were two. Admission was quadratic in the backlog, which made each plan slow. With that fixed the first proof still took 64 s, with the core thread 100% busy and the workers idle.

The driver takes all waiting calls before it plans, but it took only one finished task. A new leader starts a task for each live job, to load its run, and each result is news, after which the scheduler reads every run.
So 5,000 jobs cost 5,000 plans over up to 5,000 runs. Results are taken in order, so the tasks of the first barrier waited behind all of them.

**Fix.** The driver takes every finished task before it plans.

| | the first proof after the kill |
|---|---:|
| 80150ee | none within 90 s |
| admission in one pass | 64 s |
| and finished tasks together | 3.3 s, of which the lease is 2 |

These are single runs on a busy machine, and the last had other fixes too, none of them to the scheduler. It published all 4,521 jobs in order, and the 200 proofs that were sampled verified.

**Wrong guesses.** We suspected the reads of 2,000 journals from the bucket, and each tenant's note of its jobs' time, which is committed every second. The profile showed planning and its allocations. So runs are still all loaded at once.

**Also seen.** The run of 64 s filled 20 GB of disk before its backlog had drained. The marks of a large backlog are large, and Garage keeps what is deleted for ten minutes.

**Test.** `tasks_that_have_ended_share_one_plan` in the coordinator's `driver.rs`.
