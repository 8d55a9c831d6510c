# A job never ended while its only working machine was benched

**How it showed.** The simulator's seeds 185079670 and 300970901 (`--cells 3`) never ended. Seed 301206277 (`--scheme powers`) ended only when a worker that holds each answer for 481 s replied.
A real job would have failed at its deadline, after six hours, with no word of the cause.

**Cause.** [A suspect whose trial waits for a damaged key](stalled-trial-idles-a-suspect.md) is *benched*: it gets no work of that circuit. In each seed it was honest, and all other workers were convicts or sat on their requests.
The next job of the circuit read no damaged key, so it did not fail, and its tenant saw no reason to register the circuit again.

| option | |
|---|---|
| Fail such a job, and name the key | Not built. The suspect may be honest and hold the key, and then the job can be proved. |
| Bench nobody if no other worker is connected | Not built. A connected worker need not answer. |
| **Ask the suspects once a request has waited eight allowances** | Chosen. |

**Fix.** The scheduler now gets the benched workers apart from those whose replies a run would refuse. A run that has waited so long uses them until it ends.
If they are honest, it is proved. If they lie or cannot get the key, it fails with a reason that names the key. Nothing changes before that moment, so the three seeds replay up to it, and then end in time.

**Test.** `but_a_job_that_nobody_else_answers_is_given_to_it_and_ends` in the coordinator's `late_trials.rs`.

**Cost.** A benched liar could fail such a job, until [a later fix](benched-liar-fails-a-job.md).
