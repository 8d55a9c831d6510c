# A fresh start counted as a rehearsal, and a paused restore stopped the service

**Found by.** An independent test of the operator's tools.

**How it showed.** After `restore --accept-loss` on empty stores, workers got no notes of pay. And a restore that was frozen, and woke after another had finished, fenced the running service.

**Cause.** Empty stores count as other stores, which may be a rehearsal's. The fence was written with no check of the restore's term.

**Fix.** A restore that founds a deployment is a rehearsal only with `--rehearsal`. The term is confirmed just before the fence.

**Cost.** A pause between that check and the write still stops the service until another restore. Nothing is lost by it.

**Tests.** `a_fresh_start_by_a_restore_is_no_rehearsal` and `a_restore_that_has_lost_its_term_writes_no_fence`.
