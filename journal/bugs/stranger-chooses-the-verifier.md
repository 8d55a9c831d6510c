# A stranger could choose the example rollup's verifier

**Found by.** An independent test of the registry, by reading, and then one of the connectors.

**How it showed.** The sequencer named B from the next batch, and C from a later one. B held in between only if somebody settled between the two calls. Otherwise the retired circuit did.

**Cause.** The second call replaced a change at the next batch, unless `settled` had reached it.

**Fix.** That call is refused until the earlier batches are settled. The script that showed it now ends at that refusal.

**Cost.** Rollups that are deployed keep the old rule.

**Tests.** `whoever_settles_between_two_changes_does_not_choose_the_circuit`.
