# Stores that a restore had replaced could serve again

**Found by.** An independent review.

**How it showed.** A backup was restored onto other stores, which then published batches. The former stores were started again at their own address. They served, and used those batch numbers again, although the coordinators, workers and clients of the restored stores returned.
By reading, the same held at a new address once the former stores had moved twice, since the records kept only the times of the last move.

**Cause.** Any restore onto other stores might be a rehearsal, so its witnesses did not count against the former stores. We had argued that no fix exists, since the two cases have the same state and inputs. That holds only while the operator cannot say which is meant.

**Fix.** The operator says so, with `restore --rehearsal`. Other restored stores take the place of the former ones with their first change to a job, a circuit, a verdict or a revocation. The mark that holds this change has a special origin, which counts against all stores of the deployment at any address. So has every later mark.
Until then the former stores lack nothing that they would not make themselves, so a rehearsal that only reads [stops nobody](bug-rehearsal-stops-production.md), even without the flag.

The change is found by a sum over those records, which the restore stores. A flag in the leader's memory would be lost if it died between the commit and the mark. The rule that compared the times of moves is gone, and with it a use of clocks and a false alarm.

**Options.** If every restore without the flag counted at once, a rehearsal by the earlier instructions would stop production. If only a restore with a flag counted, an operator who forgot it during a disaster would lose data in silence.

**Tests.** `store/tests/sealed.rs`: `witnesses_of_a_restore_that_took_a_job_stop_the_former_stores_at_any_address` and the three after it. `api/both_stores.rs`: `a_client_of_restored_stores_stops_the_former_ones_unless_it_was_a_rehearsal`.

**Cost.** A rehearsal that takes or proves a job needs the flag. Without it, one of its witnesses that returns to production stops it until `restore --accept-loss`, which keeps everything. Stores that an earlier version restored count as real from their next change, so mark a rehearsal's with `restore --rehearsal` when you upgrade it.
The record `terms` has one more field at its end, which the earlier version passes over.
