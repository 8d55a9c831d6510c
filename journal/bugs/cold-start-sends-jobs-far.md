# A cold start can send the next jobs to far workers

**No known case is left.** `one_liar_at_most_doubles_a_small_job` held for seeds 0 to 8 with `garbage` and `lie:wires`, where the slowest job takes 1.76 to 1.94 times a clean one. In seed 9, two jobs of twenty take 4.4 to 4.8 s, and a clean one takes 1.88.

Blame is not the cause: it takes about 0.16 s there, as elsewhere. The layout is.

- The 14 workers at 20 ms did the cold fleet's first job, and came out of it with 0.3 to 0.7 s of penalty each. Five jobs later they still had 0.2 to 0.4 s, though they had kept time.
- The workers at 80 ms had not been asked in that job, and most had none.
- The layout counts a penalty as load. Once the liar's conviction had removed a fast near worker, a plan with the far ones seemed quicker. Its barriers take 1.9 s, where the near workers' take 1.5.
- A spoiled job pays that twice. It stops as the penalties fade.

We have not traced why the first job earned penalties, and suspect its downloads of keys.

**What was fixed.** A penalty faded only by the clock. Now each heavy step that is on time halves it. In the seed that then showed the bug, the slowest job went from 2.59 times a clean one to 1.66, and all seeds of both tests passed.

**What was left.** Other changes then changed the draws. Of 41 cases, 38 take 1.80 to 2.00 times a clean job. Seeds 0 and 3 take 2.03 and 2.02 with `garbage`, and seed 35 takes 2.16. No penalty was at work in those jobs.

- In seed 35 the layout still chose the far workers for one job, which took 0.7 s longer than the near ones' jobs.
- In seeds 0 and 3 one early job lost 0.3 s, and had queued requests moved to idle workers. We did not show that the moves were the cause. Their clean job takes only 1.82 s, which also lowers the limit.

Seed 0 had waited for an early replay. [Two changes to blame](../spoiled-jobs.md#asking-ahead) brought all 41 cases within the limit. They did not touch the layout, and seed 35 passes because its draws changed.
A close call can still go to far workers. We suspect that a plan counts their least round trip, where a barrier waits for their worst.

**Tests.** `one_liar_at_most_doubles_a_small_job`, and the same `_soon_after_a_cold_start`.
