# The rate is lower after a backlog than before it

**Found by** a reading of [the promise runs](../runs/promise.md). The rate falls as far with no backlog.

**How it showed.** `scripts/check-promises --minutes 1.5 --faults overload` keeps 48 batches in flight before its flood, and again afterwards. In three runs on 69b2e75c the rate went from 44 proofs a second to 32, from 35 to 34, and from 39 to 37.

**Cause.** One part is known. The first phase has new tenants, whose batches cost less. A tenant with no archive is not searched for an earlier proof, and its newest batches are not archived yet.
Garage's log shows it. In one run the leader made 0.7 searches of the archive for each submission in the first phase, and 1.9 in the last. A search is about 14 requests, and the bucket is the largest user of CPU in this scene.

We then added a busy phase before the flood, once every tenant had an archive. We also ran the scene with no flood at all.
All runs are of 5e98aba9, on eight cores that other work used too. Our share moved between 4.5 and 7 cores, so these are batches a second for each core that we got.

| seed | flood | new tenants | all have an archive | about 150 s after the start | range after the first minute |
|---|---|---:|---:|---:|---|
| 470001 | yes | 6.3 | 5.3 | 5.5 | |
| 470001 | yes | 6.4 | 7.0 | 5.0 | |
| 470002 | yes | 4.9 | 3.9 | 3.6 | |
| 470003 | yes | 6.2 | 5.2 | 4.2 | |
| 470001 | **no** | 6.6 | 6.5 | 5.4 | 4.2 to 5.5 |
| 470002 | **no** | 5.8 | 5.2 | 4.0 | 3.7 to 5.5 |

At that age the rate was 13% to 32% below the first phase's with a flood, and 18% and 31% below it with none. So nothing that a backlog leaves behind shows above the noise.
We did not explain the swings of the runs with no flood. The last one was back at 5.5 after three minutes. We have no run on a quiet machine.

**Fix.** The service is unchanged. It searches both when an upload is opened and when it is submitted, and one search less would only be faster.

**A check that was withdrawn.** P89 takes the lower of the two busy rates, so it cannot see a slowdown that outlasts the backlog. We made it demand three quarters of the first rate afterwards, and then of the added phase's.
The second rule failed in two of the four runs with a flood, but both runs with none fell that far too. It said nothing about backlogs, so the scene and P89 are as they were.
