# The answers at the barrier where a run ended had no line

**Found by.** A reading of the manual, which admitted it.

**How it showed.** A job is cancelled, or fails, while one worker is late. All the others have answered that barrier, which may be the dearest. They got no line, and a liar among them was never named.

**Cause.** A barrier was recorded only once it had all its answers.

**Fix.** A run that ends with no proof appends the signatures of those answers to its journal. The audit and the receipt treat them like replies whose bodies were lost: they are sampled by their signatures, and credited as `redone`.

Our first version drew one sample from all of a worker's lines. A test of the fix showed that a worker who lied only at that barrier was then often paid. Those lines now get a sample of their own.

**In the same audit.** Only whole attempts were checked, so in a run that ended halfway a false round was found only by the sample's luck. The audit now makes the checks that the attempt allows, and replays each chunk that fails one.

**What is left.** Answers that a leader had not recorded when it died have no line, if the run ends before they come again. [Early steps](early-steps-are-unpaid.md) were another such case. An unproved run is [now replayed in full](false-steps-are-paid.md#large-runs-the-full-replay).

**Cost.** A new kind of entry in the journal. A run that ends in its first barrier now needs an audit, of one step for each worker.

**Tests.** `the_answers_at_the_barrier_where_a_run_ends_are_paid_or_judged` and `a_lie_that_fails_a_check_convicts_though_the_run_is_cancelled`.
