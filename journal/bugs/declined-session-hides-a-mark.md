# Two regions published different statements as one batch

**Found by.** An independent trial of the service as a rollup team would use it.

**How it showed.** Region A crashed, and `restore --replace` brought the service back in region B, which published batch 1. A then restarted and led. A worker of B logged in at A every two seconds and never stopped it. A client with no mark got a second batch 1 from A. That breaks P138.

**Cause.** With one cell, a worker showed its mark only in its hello, and it sends a hello only in a session that it takes. Restored stores always lead in a later term, so it declined each of A's. So the better B worked, the less A could learn. With several cells the login already had the marks. One cell was left out as an economy.

The first guess was that the worker is wrong to decline. It is right: that keeps a leader that wakes from a freeze from taking the fleet.

**A second cause,** found by reading. The gateway heard a login's marks inside the session's task, which ends when the worker hangs up. A worker that declines hangs up after one round trip. The alarm first needs a commit, a listing and a write. So on distant stores it could be cut short every time, with any number of cells.

**Fix.** Every login has the worker's marks, and the gateway hears each in a task of its own.

| option | why not |
|---|---|
| Send a hello, and then decline | The leader would count the worker in, and give it work. |
| A new message for a declined session | It changes the worker protocol, for what a header already carries. |
| Hear the login's mark before the welcome | It covers only the cell that welcomes. |

A worker may wait at a coordinator for hours, so its login's mark can be old. It logs in again within 150 ms of declining. But the old mark must not end the wait of a cold start, so a login counts as the worker's report for three seconds only.

**What is left.** A serves until an observer of B reaches it. If none can, nothing tells it from the survivor of a power cut. So give workers the gateways of both regions.

**Test.** `so_does_a_worker_that_stays_with_the_restored_stores`, in `api/both_stores.rs`. No test forces the hang-up before the alarm.
