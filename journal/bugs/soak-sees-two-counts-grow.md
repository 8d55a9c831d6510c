# The soak test says that two counts grow

**Found by** one run of `scripts/soak` on 69b2e75c, on eight cores of a busy machine. [The record](../../results/soak-69b2e75.json) has every sample. It is open.

**How it shows.** All 2,880 proofs verified, blame was exact, and the leader's memory was level. Two counts failed.

| count | second quarter | last quarter | its course |
|---|---|---|---|
| Proven workers in etcd | 1,586 | 1,688 | It peaked at 1,704, and ended at 1,618. |
| The leader's open files | 92 | 101 | It stayed at 95 or below for 27 minutes, then jumped from 80 to 99, fell to 87, and ended at 103. |

**Cause.** It is not established, but neither course looks like a leak. The first count follows the workers who came in the last ten minutes. In [the run that passed](../../results/soak-0ea461e.json) it moved over nearly the same range, downwards.
The files jumped at about the time when the machine's load rose past 50. In the run that passed they followed the backlog, up to 178 and back to 87.

We changed neither the test nor the service, and did not repeat the run.
