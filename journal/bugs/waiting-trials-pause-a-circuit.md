# Trials that wait for damaged data pause their circuit

**Still open.**

**Found by.** A comparison of the manual with an earlier one, in which `unavailable` had no such cause.

**How it shows.** Once 64 runs of a tenant wait for a destroyed key or witness, their circuits refuse new jobs until that is mended.

**Cause.** Each such run keeps its journal in the metadata store, so that its liar is convicted however late.

**What was tried.** The first design kept at most eight runs, and gave up the ninth's trial. That [let its liar go](key-mended-too-late.md), and the pause replaced it. With no bound at all, one circuit would fill the store that all tenants share. A finite store cannot both keep every signature and take every job, and the requirements allow a refusal but no escape.

**Test.** `a_circuit_takes_jobs_however_many_of_its_trials_wait`, in the coordinator's `late_trials.rs`, is expected to fail.
