# A run that etcd had lost began again under its id

**How it showed.** On real processes, a worker lied at `wires` and was sent the next challenge, while the bucket refused marks. etcd was then lost, and `restore` was run. The same run asked `wires` again, got a true answer, and showed a second challenge with no verdict. That breaks P44. No proof was wrong, and nothing that anybody had been told was lost.

**Found by.** [The review of the barrier](../reviews/barrier.md), by asking of each run's id whether a store can hold it before it holds the run.

**Cause.** Since [a challenge waits for etcd alone](../barrier-waits-for-etcd.md), a restore gives up each live run that it finds. But the run's own record can be among the lost commits, and two older records already had its id.

| the id was in | it began again when | now |
|---|---|---|
| The record of a job that waited for a twin, a span or receipts | the job's wait ended a second time | The id is drawn when the wait ends. |
| An open upload | the tenant repeated its submission. Uploads were dropped only if the records came from a mark, or had to catch up. So a snapshot or a lagging disk that was later than the marks kept them. | Every restore drops them, as the manual already said. |

The other fix was to let each run's first challenge wait for a mark of its start. That puts the bucket back on every job's path.

**Tests.** `a_twin_whose_start_was_lost_with_the_metadata_store_gets_another_run`, and `no_upload_outlasts_a_restore_from_a_store_that_is_later_than_the_marks`.

## A snapshot that is later than the latest mark

Such a snapshot is not refused, since it lacks nothing that anybody was told. But coordinators that were started on it with no `restore` let its live runs go on, though they may lack two seconds of barriers. We saw a second challenge that way on real processes.
We first wrote that both stores look as they do after a leader's crash. The records do, but etcd does not.

| the sign | what it misses | when it is wrong | |
|---|---|---|---|
| etcd's cluster id | A restore with the same addresses and token has the same id. | never | |
| etcd's Raft term | A restore starts again at the term of a cluster that never had a second election. | Whenever etcd elects beside a leader's death, as when a region is lost. Work would be repeated and liars freed, against P41 and P45. | |
| A coordinator's disk, written at each barrier | Another coordinator may lead first. | never | |
| Workers show a signed token of their last barrier. | A run whose honest workers are gone. | never | It changes the workers' protocol. |
| **The Raft log is shorter than the revisions that it made.** | Disks that are put back with their logs. | never | Chosen. |

Each revision takes one entry of the log. A snapshot keeps the revision, and its restore begins a log of a few entries. So each term notes the log's index, and the next checks that the log has since grown by at least as much as the revision. If not, it treats the records as rebuilt.
The new note goes in the same commit as the sign of the rebuild, so a leader that dies in between hides nothing. It costs a takeover two reads, beside its scan.

**Test.** `a_snapshot_that_is_later_than_the_marks_counts_as_a_rebuild_and_a_restart_does_not`, on a real etcd, through two restores in a row.

**What is left.** If a quorum's disks are put back whole, by less than the marks' lag, etcd is exactly as after a power cut at that moment. Giving up every run after a power cut would free its liars. That case is in [the fault model](../../docs/fault-model.md).
