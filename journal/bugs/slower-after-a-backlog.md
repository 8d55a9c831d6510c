# The rate is lower after a backlog than before it

**Found by** a reading of [the promise runs](../promise-runs.md). The backlog does not cause it.

**How it showed.** `scripts/check-promises --minutes 1.5 --faults overload` keeps 48 batches in flight before its flood, and again afterwards. In three runs on 69b2e75c the rate went from 44 proofs a second to 32, from 35 to 34, and from 39 to 37.

**Cause.** The first phase has new tenants, whose batches cost less. A tenant with no archive is not searched for an earlier proof, and its newest batches are not archived yet.
Garage's log shows it. In one run the leader made 0.7 searches of the archive for each submission in the first phase, and 1.9 in the last. A search is about 14 requests, and the bucket is the largest user of CPU in this scene.

We then added a busy phase before the flood, once every tenant had an archive. We also ran the scene with no flood at all.
All runs are of 5e98aba9, on eight cores that other work used too. Our share moved between 4.5 and 7 cores, so these are batches a second for each core that we got.

| seed | flood | new tenants | all have an archive | 150 s after the start |
|---|---|---:|---:|---:|
| 470001 | yes | 6.3 | 5.3 | 5.5 |
| 470002 | yes | 4.9 | 3.9 | 3.6 |
| 470003 | yes | 6.2 | 5.2 | 4.2 |
| 470001 | **no** | 6.6 | 6.5 | 5.4 |

With a flood, the rate fell by 16% to 20% before that had begun. With none, it was 18% lower at the same age, and moved between 4.2 and 5.5 from the second minute on. So nothing that a backlog leaves behind shows above this machine's noise. We have no run on a quiet one.

**Fix.** The service is unchanged. It searches both when an upload is opened and when it is submitted, and one search less would only be faster.
The check was blind, since it took the lower of the two busy rates. P89 now also demands, after the backlog, three quarters of the rate in the added phase.

**Test.** P89, outside CI. `scripts/check-promises doctor` shows that it notices a slow last phase. Other work that takes a quarter of the cores meanwhile also fails it, as in seed 470003.
