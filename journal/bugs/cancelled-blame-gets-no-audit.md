# A run that ended in its first blame got no audit behind eight others

**How it showed.** A lie made a proof fail. During that blame the tenant cancelled 31 jobs, and the leader was killed. The next leader drew up the receipt with no audit, and the liar was never named.

**Found by.** An independent review of the core's promises.

**Cause.** Only eight runs of a tenant may wait for an audit, unless a proof of theirs has failed. That was read from the number of attempts, which rises only when blame ends.

**Fix.** A run that has passed its last barrier with no proof counts too, unless this leader has found its witness at fault. A tenant can leave such runs by itself, but it starts no run while 256 wait for their receipts.

**Test.** `blame_that_a_cancel_and_a_crash_cut_short_is_finished_however_many_runs_wait` in the coordinator's `late_trials.rs`.
