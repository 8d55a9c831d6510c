# Production's market owed a rehearsal's payslips

**Found by.** An independent test of pay across restores.

**How it showed.** A worker proved two trial batches on a `restore --rehearsal`. Its claim stood in full against production.

**Cause.** A rehearsal has production's key and deployment, and withheld only `closed` notes. Its accepted answers gave claims too, since production closes any run that it does not know.

**Fix.** A rehearsal sends no notes, and its leader logs that. So it also leaves a worker's place in production's feed alone.

**Options.** Notes under another key would spoil a whole claim that has one. A new field would break the signatures that earlier workers store.

**Cost.** `earnings` cannot be rehearsed. Stores that serve without ever having had `restore --replace` send no notes until they do. Notes that earlier rehearsals signed still stand.

**Tests.** `a_rehearsal_gives_no_claim_for_its_own_runs_…`. It used to wait for the rehearsal's note, and now demands that none comes.
