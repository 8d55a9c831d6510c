# The rate is lower after a backlog than before it

**Found by** a reading of [the promise runs](../promise-runs.md). It is open.

**How it shows.** `scripts/check-promises --minutes 1.5 --faults overload` ran three times on 69b2e75c. It had eight cores of a busy machine, which other processes could use too. These are proofs a second.

| seed | busy, before | flood | backlog | busy, after | median submit, before and after | median status, before and after |
|---|---|---|---|---|---|---|
| 470001 | 44.3 | 44.6 | 59.6 | 32.0 | 0.24 s, 0.44 s | 33 ms, 51 ms |
| 470002 | 35.4 | 39.5 | 52.0 | 34.4 | 0.27 s, 0.44 s | 36 ms, 48 ms |
| 470003 | 39.1 | 44.8 | 66.4 | 36.9 | 0.27 s, 0.39 s | 42 ms, 37 ms |

**Cause.** It is not known. The fleet has not lost capacity, since the rate is highest just before the last phase. A busy phase keeps 48 batches in flight, so slower calls lower its rate, and submissions were slower in every run.
The collector may still be deleting the backlog's folders, the leader holds more records, and so does the check's own process. We have not told these apart, and have tried no fix.

**Test.** P89 now also demands three quarters of the first busy rate in the last busy phase. The record of seed 470001 fails that, and the other two pass. It runs outside CI.
