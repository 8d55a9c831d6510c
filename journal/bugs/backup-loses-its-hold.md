# A backup could lose its hold on collection

**Found by.** An independent review.

**How it showed.** In two ways. If the leader's write of the snapshot gave an error and landed all the same, the backup read it, and the leader collected witnesses that it named. And a backup from a machine whose clock was an hour behind was never answered.

**Cause.** The leader took a failed write for one that had not happened. And it judged a request's age by the time that the backup had put in its name.

**Fix.** A request holds until it is deleted, and the backup checks that it is still there once it has the witnesses. The leader tries to answer three times, and then deletes the request, since the bucket may be full. The first leader that sees a request notes its own time beside it, and later leaders go by that.

**Test.** `api/full_stores.rs`: `a_backup_holds_off_collection_though_the_write_of_its_answer_seemed_to_fail`, which has both.

**Cost.** A request that cannot be answered puts off collection for three rounds. An old request that no leader has seen yet now holds it for half an hour, once.
