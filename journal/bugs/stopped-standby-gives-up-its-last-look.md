# A stopped standby gave up its last look at the bucket after a second

**How it showed.** On a machine with eight times more load than cores, `a_standby_that_is_stopped_remembers_all_that_was_shown_until_then` failed: the standby led on stores that had both been put back to before a skipped batch.

**Cause.** The standby had been paused through the leader's term, so only its look at the bucket on SIGTERM could tell it of the later marks. That look takes a listing and a read, had one second for both, and gave up without a word. The standby then came back alone and remembered nothing later than its stores. The limit was old; only the load was new.

**Fix.** The look waits 15 s, as any request to the bucket does, and the log says if that was not enough. The price is a slower exit while the bucket is down. The leader has resigned before then. A standby that is killed, or whose bucket stays down, still remembers only what it last saw: see the [fault model](../../docs/fault-model.md).

**Test.** The same test now freezes Garage for the first 3 s of the stop. It fails with the old limit on a quiet machine too.
