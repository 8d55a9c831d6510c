# A run that etcd had lost began again under its id

**How it showed.** On real processes, a worker lied at `wires` and was sent the next challenge, while the bucket refused marks. etcd was then lost, and `restore` was run. The same run asked `wires` again, got a true answer, and showed a second challenge with no verdict. That breaks P44. No proof was wrong, and nothing that anybody had been told was lost.

**Found by.** [The review of the barrier](../review-barrier.md), by asking of each run's id whether a store can hold it before it holds the run.

**Cause.** Since [a challenge waits for etcd alone](../barrier-waits-for-etcd.md), a restore gives up each live run that it finds. But the run's own record can be among the lost commits, and two older records already had its id.

| the id was in | it began again when | now |
|---|---|---|
| The record of a job that waited for a twin, a span or receipts | the job's wait ended a second time | The id is drawn when the wait ends. |
| An open upload | the tenant repeated its submission. Uploads were dropped only if the records came from a mark, or had to catch up. So a snapshot or a lagging disk that was later than the marks kept them. | Every restore drops them, as the manual already said. |

The other fix was to let each run's first challenge wait for a mark of its start. That puts the bucket back on every job's path.

**Tests.** `a_twin_whose_start_was_lost_with_the_metadata_store_gets_another_run`, and `no_upload_outlasts_a_restore_from_a_store_that_is_later_than_the_marks`.

## Still open

A snapshot of etcd that is later than the latest mark is not refused. If coordinators are started on it with no `restore`, its live runs go on, though they may lack two seconds of barriers. We saw a second challenge that way on real processes. P63 says that all rows hold after such a rollback, and with `--mark-lag 0` they do.

Both stores look as they do after a leader's crash. A coordinator's disk could remember the last commit that it saw, which would need a write for each barrier. Or workers could name the last barrier that they were asked, but any of them could then make every run start afresh. Neither was tried.

The test is `a_run_does_not_go_on_from_a_snapshot_that_lacks_the_cause_of_a_challenge`. The check of the promises does not see this, since it excuses a second challenge across any rollback.
