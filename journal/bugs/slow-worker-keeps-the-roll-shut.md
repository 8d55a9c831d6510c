# A slow worker kept a run's roll shut

**Found by.** An independent test of [the roll](enough-keys-make-the-leader-prove.md), which had caused it.

**How it showed.** After two lies, only a slow stranger was on the roll. Two honest workers joined and stayed idle, and the job missed its deadline.

**Cause.** Each answer began the roll's wait again, so one answer every two seconds kept everybody out.

**Fix.** The wait now covers a whole barrier. We did not let proven workers in at once, since one true answer in another job makes a liar proven.

**Cost.** A run with long barriers opens its roll a few times before the wait has doubled past them, and each time a convict's new key can spoil one more attempt. With barriers of over 32 s the roll does not stay shut, and only the rests bound the attempts.

**Test.** `nor_does_one_who_gives_an_answer_a_second`, in the coordinator's `rolls.rs`.
