# Runs of fresh seeds

## 97,100 on 1907ffe

We aimed for 100,000, and ran out of time. Of every 50, about 21 were plain, 21 had `--scheme powers`, four `--stacked`, three `--cells 3`, and one both of those. About half were from 10^12 on, where the metadata store is lost or rolled back.

Ten failed. Replay one with `shardproof-lab simulate --seeds 1 --first SEED` and its options.

| seed | options | what happened |
|---:|---|---|
| 185079670 | | One job never ended. It fails on a4579d1 too. |
| 300970901 | `--cells 3` | One job never ended. |
| 301206277 | `--scheme powers` | 193 s late |
| 301088203 | `--stacked` | 53 s late |
| 1000301070934 | `--cells 3` | 61 s late |
| 185090609, 301173872, 301173845 | `--stacked --cells 3` | 59, 58 and 495 s late |
| 1000300953904, 1000301073876 | `--stacked --cells 3` | 199 and 162 s late |

The late ones kept every other promise. The first three had [one cause](../bugs/benched-worker-holds-a-job.md), which is fixed. The others had [three](../bugs/late-seeds.md#eleven-late-seeds-on-9e9e329c), of which one is open.

## After those fixes

Of every 20 seeds, six were plain, six had `--scheme powers`, three `--stacked`, three `--cells 3`, and two both. Every second thousand had 10^12 added.

| code | seeds | failures |
|---|---|---|
| 8882c53f, with 393cc172 and e580f572 | 4,000 from 640000000 | 1000640001934 (`--stacked --cells 3`) was 22 s late, as [three cells took turns at a lone worker](../bugs/late-seeds.md#still-open). |
| b4f68905 | the next 1,750 | none |

## 100,000 on 6ca3ce1

The mix was that of the first run, and time ran out again. These failed, and we did not trace them.

| seed | options | what happened |
|---:|---|---|
| 1000877458627 | `--stacked --cells 3` | It ended 38 s too late, though every promise held. |
| 1000647699872 |  | It ended 58 s too late, though every promise held. |
| 1000647745378 | `--stacked` | It ended 15 s too late, though every promise held. |
| 1000647871182 | `--stacked --cells 3` | It ended 35 s too late, though every promise held. |

## On fc90846f

3,600 fresh seeds passed, from 731000400 on: 400 each with and without disasters for PST, powers of tau, `--stacked` and `--cells 3`, and 400 more with cells.

Two tests of the model failed there, after changes to the scheduler had moved their draws.

| test | what we found |
|---|---|
| `churn_does_not_make_the_store_the_bottleneck` | The scheduler named two laggards that the messages did not bear out. The model enlarges a run's keys, but not those that are ordered ahead, so such a download had next to no time. A request's own sizes now set its time. The model's budget for keys still counts prefetches too low. |
| `neither_a_backlog_in_one_cell_nor_a_crowd_in_another_starves_a_cell` | One job took 30.5 s, of 30. We did not trace it. The test passes since seeds with several cells run the rule for making way, which only moved the draws again. So its margin is thin. |

## On 69b2e75c

**The slow job beside a backlog and a crowd.** We ran that test's `simulate-lending --workers 48 --chunks 8 --phase-s 25 --load 0.5 --trouble hog,crowd` with seeds 0 to 11. The slowest job took 16.9 to 33.5 s, and only seed 8 was over 30. We did not replay fc90846f.

| seed | the crowded cell's slowest job | with no crowd | the second hot cell's | with no crowd |
|---:|---:|---:|---:|---:|
| 0 | 21.4 s | 15.3 s | 21.2 s | 20.9 s |
| 8 | 17.5 s | 16.3 s | 33.5 s | 27.4 s |
| 11 | 26.5 s | 19.1 s | 17.6 s | 25.6 s |

In seed 11 the crowded cell asked for nothing for over eight seconds, and lent all but two of its honest workers. Three jobs then came within four seconds. Those two machines were the only honest ones asked for 16 s.
The failure on fc90846f looks alike: that cell had two to four honest workers from its fifth second on. By our reading, a cell asks only for the cores that clear its queue in 30 s (`CLEARING_S`), and the backlog takes the rest. That is also the test's limit, so the design left it no margin. [It is now 15 s](../bugs/backlog-slows-another-cell.md).

**Seed 842027159** fails the backstop's check just after a conviction: a request of seven allowances has no copy for over 60 ms, beside an idle stranger.
[Stretched allowances had just ended](../bugs/stretch-ends-unseen.md).

## 51,200 on 69b2e75c

From 842000400 on: 12,800 each for PST, powers of tau, `--stacked` and `--cells 3`, half of them with disasters. Sixteen failed, none by a wrong proof, verdict or receipt.

| seeds | what happened |
|---|---|
| 842002264 and 842021209 with `--stacked`, 842034914 with `--scheme powers` | [An audit panicked](../bugs/half-an-opening-stops-an-audit.md). All three pass with the fix. |
| twelve with `--stacked` | Eleven [were late](../bugs/stacked-job-waits-for-slow-workers.md), and 842011940 showed [a fault of the simulator](../bugs/simulated-workers-miss-held-slices.md). |
| 842027159 | [The check of the bound on waiting failed](../bugs/stretch-ends-unseen.md). It passes with the fix. |
