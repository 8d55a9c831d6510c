# A restored span could prove a batch that had since been replaced or skipped

**Found by.** Adding restores to [the test of every order](../spans-as-a-state-machine.md#the-test-of-every-order). It was not shown on real processes.

**How it showed.** A backup had a live span. One of its batches was then cancelled, ended in another way, and was archived. A restore that caught up with that archive went on with the span, and published it.

**Cause.** A span takes an archived batch for one that was proved while the span watched it.

**Fix.** The restore drops the plan of a span if the archive has passed one of its open batches. That span then fails, and is made again.

**Cost.** So it does if the batch had the same statement.

**Test.** `so_they_do_with_an_archive_and_after_a_restore_of_any_earlier_state`.
