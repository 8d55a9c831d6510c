# With nobody proven, a crowd could take every place of a request

**Found by.** A reading of the manual, which admitted it.

**How it showed.** In a deployment's first job, a thousand strangers sat on their requests. The one honest worker was asked only by luck, however long it had been there.

**Cause.** With no proven worker, the backstop drew its kept places at random too.

**Fix.** Those places go to the strangers who have waited longest. One who sits, or comes back under a new key, goes to the back of that line. Fresh keys that win copies with garbage are stopped by [the roll](enough-keys-make-the-leader-prove.md).

We did not keep a rerun's copies for proven workers, since a first job has none.

**Our first version made the leader panic.** The line is that of the last census, so it can name a worker who has left. The simulator's tests found that. The draw now passes over those.

**Cost.** A crowd that came before the honest worker now gets the kept places first. The open places are still drawn.

**Test.** `with_nobody_proven_no_crowd_of_later_strangers_keeps_a_request_from_one_who_has_waited`.
