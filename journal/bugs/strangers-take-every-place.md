# With nobody proven, a crowd could take every place of a request

**Found by.** A reading of the manual, which admitted it.

**How it showed.** In a deployment's first job, a thousand strangers sat on their requests. The one honest worker was asked only by luck, however long it had been there.

**Cause.** With no proven worker, the backstop draws its kept places at random too.

**Tried, and undone.** We gave those places to the strangers who had waited longest, and the test below passed. But the line is that of the last census, so it could name a worker who had left, and the leader panicked.
With that mended, stacked seed 4 of the simulator ended 91 s late. We did not trace it. That seed has a lone slow worker, so the change may only have moved its draws into [another open bug](late-seeds.md#still-open).

Keeping a rerun's copies for proven workers would not help, since a first job has none. Fresh keys that win copies with garbage are stopped by [the roll](enough-keys-make-the-leader-prove.md).

**Test.** `with_nobody_proven_no_crowd_of_later_strangers_keeps_a_request_from_one_who_has_waited` is expected to fail.
