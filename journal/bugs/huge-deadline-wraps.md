# A huge deadline wrapped round

**How it showed.** With `--deadline` at 2^63 − 1, every job failed at once.

**Found by.** An independent review of 5b42e6e.

**Cause.** Seconds were multiplied into microseconds with no check. `--upload-expiry` was too.

**Fix.** The ledger takes anything above a century for a century.

**Test.** `limits_of_time_that_mean_never_do_not_wrap`, in the core's tests.
