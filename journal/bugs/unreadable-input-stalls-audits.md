# One unreadable key or pack stalled all of a tenant's audits

**Found by.** A fault run on a single coordinator, and a reading of [the fix that told errors from losses](errors-pass-for-a-loss.md).

**How it showed.** A blob kept giving errors, and an audit needed it. That run had no receipt until the operator deleted the blob. Nor had any later run of the tenant that needed an audit.

**Cause.** The task's error did not tell one unreadable blob from a store that is away. For the second, it is right to hold the tenant's other audits back.

**Fix.** It now does. An unreadable key is [recalled](damaged-key-is-not-recalled.md), and an ended run waits for it as for a lost one. An audit that cannot read a slice makes way, and is repeated every 10 s. After a day, counted across leaders, it does without that slice. A live job still never fails for errors.

**Cost.** If the errors last for longer than a day, that chunk's unvouched answers are `unchecked`.

**Tests.** `a_key_that_only_gives_errors_fails_no_job_and_is_recalled` and the two after it, in the coordinator's `recalls.rs`.
