# Trials that wait for damaged data pause their circuit

**Still open.**

**Found by.** A comparison of the manual with an earlier one, in which `unavailable` had no such cause.

**How it shows.** Once 64 runs of a tenant wait for a destroyed key or witness, their circuits refuse new jobs until that is mended.

**Cause.** Each such run keeps its journal in the metadata store, so that its liar is convicted however late.

**What was tried.** The first design kept at most eight runs, and gave up the ninth's trial. That [let its liar go](key-mended-too-late.md), and the pause replaced it. With no bound at all, one circuit would fill the store that all tenants share. A finite store cannot both keep every signature and take every job, and the requirements allow a refusal but no escape.

**Why no fix is possible.** A liar is convicted on its signature, which nobody can make again. Until the data is mended, nobody can tell which signatures are a liar's, so all must stay, and each further job with a lie adds some. The data may never be mended. So at some number of runs the service forgets a liar, or proves no more of those jobs.
Holding them in the queue only turns the refusal into `queue_full`. The argument does not fix the number. A larger one than 64 moves the pause, and gives one tenant more of the store that all share.

**Test.** `a_circuit_takes_jobs_however_many_of_its_trials_wait`, in the coordinator's `late_trials.rs`, is expected to fail.
