# A passing store fault failed a true job

**Found by.** An independent test of suspected losses, on real processes.

**How it showed.** The bucket answered 500 for one batch's packs for 45 s. The job failed as `witness_lost`, although no byte was lost. In an audit, such a fault left honest work `unchecked`.

**Cause.** Twenty seconds of errors [counted as damage](blob-errors-never-count-as-damage.md), and so did one error of a pack whose neighbour had failed for that long. No length of time can tell a bad sector from a fault that passes just afterwards.

**Fix.** The store has a third answer, `Unreadable`, which is no loss. Whoever can make the bytes again does so: a copy, the key cache, a registration, or the workers for a journal. Everybody else waits.
A job names the blob in its status, and the same submission is then taken again. Its slices rewrite the job's packs in place, so the run, its work and its pay go on.

Since nothing is given up for it, the verdict needs no caution. The inquest, its canary and the limit of 4 s on each failure are gone, and a blob that is slow to fail is now named too.
Our Garage says when every node has lost a block. That is a loss, and is now believed at once.

| option | why not |
|---|---|
| Believe errors after a longer time | A longer fault does the same. |
| Fail the job, and revive it after a good read | Its tenant may have skipped it by then. |
| Let the second submission replace the run | The first run's audit would still wait for the blob, and its workers for their pay. |

**Cost.** A job whose blob has a real bad sector, on any store but our Garage, no longer fails after 20 s. It waits for the remedy or its deadline. A job's status has a new field, and Garage must be built again.

**Tests.** `api/bad_bucket/unreadable.rs`, and `a_blob_is_unreadable_…` in the lab's `stores/transfers.rs`. The tests that required `Damaged` after errors now require `Unreadable`, and those of the service require the blob's name and then a proof.

## Later

An audit waited for an unreadable pack without end. [It now waits for a day](unreadable-input-stalls-audits.md).
