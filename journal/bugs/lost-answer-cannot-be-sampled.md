# An honest answer was unpaid if a crash lost it and a rewind followed

**Found by.** The check of promises, with seed 61821: a receipt left three answers of an honest worker `unchecked`, and no blob had been damaged.

**How it showed.** The bucket stalled, and the leader fell while one barrier's replies were being stored. Only their signatures were left. A liar had answered at that barrier and the one before, so the next leader convicted it and went back. The others' answers at the lost barrier were never paid.

**Cause.** An answer of which only the signature is left is paid after a sample. The sample needs its request, and sought that only among the last attempt's queries. After the rewind that barrier had other challenges, so nothing could be sampled.

**Fix.** The request is sought among the failed attempts' queries too, as a dispute's already was. The signed digest shows which it is. Those queries were on record already.

**Cost.** One sample for each such worker, as for any other lost answer.

**Not covered.** If the replies of two barriers in a row are lost, and the first had a lie, the second's challenges follow from bytes that nobody has. By our reading those answers stay `unchecked`. We did not stage it.

**Test.** `the_honest_answers_that_were_lost_beside_that_lie_can_still_be_sampled`, in `accountable`'s `crashes.rs`.
