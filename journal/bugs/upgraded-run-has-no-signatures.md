# A run that 5b42e6e began had no signatures apart from its replies

**How it showed.** A run with a lie in it was taken over from 5b42e6e. A blob of its replies was then damaged, and the leader changed again. The workers saw a second challenge, and nobody was convicted.

**Found by.** An independent review, by reading. The test then reproduced it.

**Cause.** Signatures were [kept apart](lost-signatures-free-a-liar.md) only when a barrier passed.

**Fix.** A leader that takes a run over records each such barrier again, with its signatures.

**Test.** `a_run_of_format_6_gets_its_signatures_kept_apart_when_it_is_taken_over` in the coordinator's `late_trials.rs`.

## Still open

The replies may be gone before the takeover: their blob is damaged, or the earlier leader was killed before it had stored it. That blob was the only copy of the signatures, and a worker is convicted only on its signature. So no fix exists.
The job is still proved. `its_liar_is_convicted_though_the_replies_were_lost_before_that` is expected to fail.

**Failing such a run, tried.** We had the next leader fail a run whose replies were gone with their signatures, so that it would show no second challenge. In that test the true job failed, and nobody was convicted. The tenant's new submission was then asked all 32 requests again. Challenges follow from the answers alone, so its workers saw the second one anyway. We undid it.

The loss happens inside 5b42e6e, at the moment when it stops, so only a step before that moment prevents it. [The upgrade](../../docs/operations.md#rolling-upgrade) now has that step: let live runs end first.
We weighed three ways to enforce it, by reading the code, and built none:

| option | why not |
|---|---|
| Refuse stores of format 6 that have a live run. | The refusal comes after the earlier leader has stopped, and so after the loss. 5b42e6e would finish the run and convict nobody either. Every rolling upgrade under load would end with no leader. |
| Refuse them only if a live run's replies are gone. | It convicts nobody for the same reason. The service would stop for a loss that costs one repeated barrier. |
| A standby fences the earlier leader at a moment when all its replies are stored. | It would save the signatures, but only on etcd. The first upgraded standby would then change the format for good, before the operator has chosen to. |
