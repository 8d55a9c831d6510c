# With nobody proven, a crowd could take every place of a request

**Found by.** A reading of the manual, which admitted it.

**How it showed.** In a deployment's first job, a thousand strangers sat on their requests. The one honest worker was asked only by luck, however long it had been there.

**Cause.** With no proven worker, the backstop draws its kept places at random too.

**Fix.** Those places go to the strangers who have waited longest.

**It was undone once.** The line is that of the last census, so it could name a worker who had left, and the leader panicked. With that mended, stacked seed 4 of the simulator ended 91 s late.
Its trace shows no worker within the operator's limits. Four hold each answer for 57 s or more. The fifth is a `staircase`, which waits longer until a request is cancelled, and none was. So several barriers took 57 s each. That is [the lone worker's bug](late-seeds.md#a-lone-worker-is-prodded), and with its fix the seed ends in time.

**Cost.** Stallers who came before the honest worker now get those places first. The other half are still drawn at random.

Keeping a rerun's copies for proven workers would not help, since a first job has none. Fresh keys that win copies with garbage are stopped by [the roll](enough-keys-make-the-leader-prove.md).

**Test.** `with_nobody_proven_no_crowd_of_later_strangers_keeps_a_request_from_one_who_has_waited`.
