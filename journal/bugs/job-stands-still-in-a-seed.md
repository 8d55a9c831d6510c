# A job with a damaged pack stood still beside a worker that sat on its request

**Found by.** A run of fresh seeds. Seed 730160537 failed with "no end in sight": 300 s after the last fault, a job with a damaged pack had neither a proof nor a failure.
An independent review then showed the same on real processes.

**Cause.** The leader computes a chunk itself only when every worker has failed to read its inputs, is silent, or is late. A request had no deadline until its step had been timed,
and with a damaged pack nobody could time the step. So one worker that sat on the request was never late, the leader waited for it for ever, and it was shown as `ready`.

**Options.** A trial patch counted a worker as unable once it had answered nothing for eight allowances. A worker could have escaped that by answering other jobs, and it would have stayed `ready`.

**Fix.** A step that nobody has timed is now allowed four of the backstop's allowances, and is then late like any other. A worker that is late and has held a request for so long is shown as `unresponsive`, even if that request is still wanted.

**Tests.** `a_seed_with_a_damaged_pack_ends_every_job`, and `one_that_sits_on_a_step_that_is_not_measured_puts_that_off_only_for_a_while` and its neighbour in the scheduler's `placement.rs`.
