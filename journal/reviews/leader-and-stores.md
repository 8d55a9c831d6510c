# The wait after a takeover, keys from standbys, and the archive

An independent test of 938b28f8, on real processes. The machine had 32 cores, and a load of 30 to 200. Nothing was lost, and no proof or verdict was wrong.

## Finds

**A registration on a slow store unseated one leader after another, and broke P77.** Its keys fill the leader's link, whose queue adds 100 ms to each probe of the bucket. An idle standby then looks nearer and takes over, and the keys are made again.
The cause is older than the changes under test. Now a leader with a registration under way counts only its distance to etcd. So one whose link to the bucket alone has become slow stays while any tenant registers.

| seed 695837, one run each | handovers | registered after |
|---|---:|---|
| 1520a70a, with `slow-store` alone | 4 | 147 s |
| 938b28f8 | 5 | not in 251 s; the limit is 180 |
| with the fix | 0 | 116 s |

Only `scripts/check-promises --faults slow-store` tests this. Uploads alone may still fill a narrow link, and move leadership in the same way.

**Three quarters is not the most that tenants can fill.** Each pool has a least size, and each tenant its reserves. By the test's own sum a hundred tenants can take up to 28 GiB of 32, and 8.9 of 8, so the known issue is back for small machines.
That sum leaves out a pack's copy of its slices. And with no refusal, a lasting overload does fill the pool of transfers. At ten times what a bucket of 30 Mbit/s takes, a leader grew by 20 MiB a second, to 1.9 GiB after 100 s, at a level rate of proofs. We did not run it up to its bound.

**The check broke P102 by itself.** Each drill is another service at one address, and `span` remembered the first in the user's own cache. Each drill now has a cache, and seven in a row passed.

**Two tests of a small job with a liar guarded little.** Once expected to fail, they stopped at their first miss, which in one was the first case. They now run every case, and fail on a further or a worse miss. The misses themselves are still open.

## The runs

| `scripts/check-promises` | seed | broken |
|---|---:|---|
| `--faults plain,rewinds,drill` | 708339 | P102, by the check's own fault |
| the same with `--cells 3`, and the check mended | 210079 | none |
| `--faults bucket-rollback,etcd-lost,backup,both-back` | 428421 | none |
| `--faults starved-leader,cut-first,slow-store` | 695837 | P77, and none with the fix |
| `--faults load` | 319664 | none |
| `--upgrade-from` 507f417b | 580228 | P91, with the symptom of [the narrow grids' pay](rows-kernels-and-width.md). It was not run again after that fix. |
| `--embedded --pace 3 --faults plain,rewinds`, with the fix | 305733 | none |

A campaign with seed 1780423974 had no violation. With the fix, 40 fresh seeds of the simulator kept every promise in each of four modes: plain, `--sequencer`, `--cells 3` and `--stacked`.

## By hand

| case | result |
|---|---|
| The leader of 48 workers, 150 ms away, is killed in barrier 1, 2, 4 or 5. One or two holders come back 0.5 s late, and once 2.5 s. | It waited for them, and repeated none of 32 to 160 steps, in seven takeovers. With workers 400 ms away it waited too, but then hedged many steps, as it did with nobody late. |
| Cold workers fetch keys, while a standby is dead, or the standbys' files are flipped, cut or gone. | Proved in 0.4 to 0.6 s, as with sound ones. |
| One standby is frozen, or both. | Proved in 3.4 and 4.5 s. |
| Thirty identities hog the leader. | Proved in 0.4 s. That rogue does not go to standbys. |
| The archive is listed after leaders are frozen and killed, and after two rewinds. | None of 668 blobs changed. |
| After a restore, one copy of an abandoned history's job lies ahead in the bucket. | It stayed, and the leader named it. |

## The replaced tests

| test | verdict |
|---|---|
| `a_large_fleet_is_awaited_while_it_arrives…` | It now needs a leader to have seen them leave. Otherwise they are awaited, as P45 asks, and another test holds that. Sound. |
| `one_that_has_just_made_way…` | A new rule, and as exact. No test shows that two noisy machines do not swap every 15 s. |
| `lateness_is_borne…` | Still exact, and over the 1.4 s of patience. |
| The strained bucket's, and `a_batch_that_has_ended_is_in_the_way…` | The rate's limit stays. The deleted test went with its code. "Not refused" is not tested through HTTP. |
| `so_it_does_beside_the_other_pools` | Weaker than its known issue: see above. |
| `so_does_one_whose_entry_is_destroyed` | The same assertions, with the order forced. |
| `no_restore_frees_a_deleted_number` | 5d33ba24 hid a real bug, by putting the witnesses back. feb22066 fixed it, and the test is now stricter than at first. |
