# Lending workers between cells

**The problem.** Each [cell](cells.md) had an even share of the fleet. With 70% of the load in one of four cells, that cell's jobs queued for half a minute beside idle workers.

All figures here are from `shardproof-lab simulate-lending`, in virtual time. It has four cells, the model's uneven fleet, and jobs of 16 chunks of 2^18 rows. The load is even for 20 s, then 70% in cell 0, and then 70% in cell 1.
A cell has *followed* once it has nine tenths of the workers that its load fills. The model's bucket has no limit here, and its cells share one circuit unless `--trouble cold` is given.

## Shares

| option | |
|---|---|
| In proportion to queued work | It evens out the waiting, as one queue would. But one tenant's backlog would take the whole fleet. Not built. |
| An even share for every cell with jobs | Fair, but a cell with a trickle of jobs would hold a quarter of the fleet. Not built. |
| **Pouring in rounds** | What a cell wants is shared fairly between tenants. Only what is left goes by load. |

The last round goes by five minutes of load, so a rollup that sends a batch every 90 s keeps its workers between batches.

Proven workers and strangers are shared out apart, and only the proven count towards the fleet's size. Otherwise free identities could make a cell look rich, which would then lend its honest workers away.
A worker that ignores its invitation is not counted either, or those who stay would drive out those who go. Of the rest, the scheduler names the best spared. Workers can influence that, so half of a cell's share is kept by lot.

## Standing

The plan was a signed pass that the worker carries. The lender lists the move in its notice instead. That needs no key, no clock and no change to the worker's protocol, and it also tells the other leaders who is under way.
The price is that a worker can be a stranger for its first second, and that at most 2,048 leave a cell at once. A modified worker can still choose its cell, but only as a stranger.

## What a cell wants

These runs had `--workers 128 --phase-s 30 --load 0.85`, one seed each, and constants that we changed by hand. The times are for the first move of the load and for the second.

| the load is | over | the queue is cleared in | draining | followed in | moves | busy |
|---|---:|---:|---:|---:|---:|---:|
| work done | 6 s | 10 s | 3 s | 14 and 29 s | 176 | 62 and 70% |
| work done | 3 s | 4 s | 3 s | 13 and 28 s | 263 | 64 and 73% |
| work done | 3 s | 4 s | none | 13 and 28 s | 273 | 66 and 74% |
| work done | 3 s | 6 s | 1 s | 12 and 27 s | 257 | 65 and 72% |
| work done | 2 s | 2 s | 1 s | 13 s and never | 293 | 66 and 70% |
| work that arrives | 3 s | 6 s | 3 s | 12 and 21 s | 292 | 63 and 74% |
| work that arrives | 4 s | 20 s | 3 s | 11 and 15 s | 285 | 65 and 76% |
| one cell | | | | | | 70 and 74% |

We expected quicker constants to follow sooner. They did not: every cell then wants more than there is, so fairness decides, and the old hot cell keeps half of the fleet. What helped was to count work as it arrives, since a cell that is clearing a backlog then no longer looks loaded.
We chose 4 s and 10 s. Draining gained nothing here. We kept it, since a new leader waits for the workers that a run's journal names, and one that has finished its chunks is named by none.

## Figures

These had `--workers 128 --phase-s 40 --load 0.7`, and one seed each. The median is that of the hot cell's jobs in each phase.

| | followed in | busy | median job |
|---|---:|---:|---:|
| One cell: `--cells 1 --tenants 16` | | 60 and 59% | 4.9 and 4.8 s |
| **Lending** | 6 and 13 s | 57 and 65% | 10.1 and 13.5 s |
| The same with `--seed 1` | 4 and 14 s | 55 and 71% | 10.7 and 15.5 s |
| `--trouble cold` | 6 and 15 s | 54 and 69% | 12.2 and 14.5 s |
| `--trouble crowd,stayers` | 8 and 23 s | 57 and 66% | 14.0 and 20.1 s |

An earlier build had each part taken out by hand.

| | followed in | busy | median job |
|---|---:|---:|---:|
| Whole | 6 and 14 s | 56 and 64% | 9.9 and 15.8 s |
| Even shares, as before | never | 39 and 55% | 21.0 and 25.5 s |
| No standing is passed on | 6 and 23 s | 51 and 68% | 13.9 and 16.4 s |
| Work done, in place of work that arrives | 9 and 17 s | 56 and 64% | 12.0 and 15.6 s |
| No draining | 6 and 12 s | 57 and 66% | 9.7 and 13.1 s |

**The cold cells pay.** Their median job took 4 to 6 s with even shares, and 6 to 12 s with lending. One cell is still twice as quick as four, so add cells only when the leader is the limit.

**We aimed for 80% busy, and reached it only in part.** At `--phase-s 30 --load 1.0` the earlier build was 72 and 82% busy, where one cell was 80 and 90%. Its second hot cell did not follow within the phase, as the first still had a backlog and a fair claim to half of the fleet.

With `--workers 48 --chunks 8 --phase-s 25 --load 0.5 --trouble hog,crowd`, no other tenant's job took over 17 s.
`campaign run --cells 3 --log-gates 10` had 101 moves of a worker and 52 verdicts, and broke no promise.

## At full load

The queue includes the jobs that are running. Cleared in 10 s, it made even a cold cell want far more than its load, and fairness then gave it that. These had `--workers 64 --chunks 8 --load 1.0 --phase-s 40`, and one seed each.

| the queue is cleared in | followed in | the second hot cell's workers after 15 s | busy | slowest job |
|---|---:|---:|---:|---:|
| 10 s | 13 s and never | 19 | 78 and 85% | 39.3 s |
| **30 s** | 11 s and never | 32 | 80 and 87% | 33.3 s |
| 40 s | 11 s and never | 28 | 77 and 87% | 35.9 s |
| 100 s | 13 and 37 s | 21 | 79 and 87% | 33.3 s |

We chose 30 s, though the gain in use is within the noise, and [later 15 s](bugs/backlog-slows-another-cell.md). The cold cells' slowest job rose from 14 s to 22. At `--workers 48 --load 0.7 --phase-s 25`, 10 s followed in 5 and 7 s, and 40 s in 7 and 8.
**The second move is still not followed within 15 s,** for which the cell needs 41 workers. At full load the first cell's backlog never clears by itself, so workers could follow sooner only by leaving those older jobs to wait.

## Chance is not a change

In [the target's run](the-target.md#the-fifth-question), a steady load moved 2,045 workers in five minutes, seven times as many as churn replaced. Four seconds hold about ten of a cell's jobs, so their mean varies by a quarter, and the shares followed it.

The load is now a mean over 30 s, held within two standard deviations of the mean over 4 s. With a backlog it is the short mean, as before.
The first two columns are from `workers_follow_a_change_of_load_and_not_chance`, where moves are instant and nothing queues. The others are from `simulate-lending --workers 128`.
The swing had `--phase-s 40 --load 0.7`, and seeds 0 and 1. The steady run had `--phase-s 60 --load 0.45 --hot 0.25 --chunks 8 --trouble cold`. All are of the second phase.

| the load is | moves in a steady 300 s | workers 10 s after a jump to 300 cores | swing: followed in | its hot cell's median | steady: moves | its worst cell's median |
|---|---:|---:|---|---|---:|---:|
| the mean over 4 s | 6,161 | 447 | 14, 13 s | 15.1, 15.5 s | 242 | 12.1 s |
| over 10 s | 1,710 | 341 | | | | |
| over 30 s | 272 | 190 | | | | |
| over 30 s, within one deviation | | | 16, 17 s | 15.8, 18.6 s | 53 | 10.0 s |
| over 60 s, within two (74151c3c) | 338 | 359 | 22, 19 s | 17.5, 19.5 s | 6 | 9.4 s |
| **over 30 s, within two, but for a backlog of 7 s** | 400 | 362 | 16, 14 s | 16.1, 17.7 s | 9 | 9.1 s |
| the same, with 4 s | | | 16, 15 s | 16.6, 18.0 s | 57 | 11.7 s |

The price is that a swing is followed a second or two later, which is past the aim of 15 s in one of the two seeds. The other cells' medians in it fell from 9 to 14 s, to 6 to 10.

## On real processes

```sh
bench="shardproof-lab bench --network loopback"
$bench --coordinators 4 --cells 4 --workers 16 --gates 2^12 --chunk-size 2^10 --tenants 4 \
    --rate 20 --even --jobs 400 --kill-leader-at-s 10    # and with --freeze-s 8
$bench --coordinators 4 --cells 4 --workers 24 --gates 2^17 --chunk-size 2^13 --tenants 4 \
    --skew 0.7 --swing --load 0.95 --capacity-jobs 12 --jobs 360 --warmups 1 --clean-jobs 1
$bench --coordinators 8 --cells 8 --workers 10000 --hive 500 --gates 2^11 --chunk-size 2^7 \
    --tenants 200 --zipf 1 --in-flight 64 --jobs 600 --warmups 1 --clean-jobs 1 --deadline-s 60
```

These ran on 32 cores of a Zen 3, with the stores in memory and `--yardstick-runs 0`. In each run that ended, every proof verified and nobody was convicted.
The runs of 04d9da7b shared one rented machine for 821 s, in which its cores waited 3,428 s in all for the host's. We do not know how that fell among them.

**A coordinator fails.** These had 14 or 16 cores, beside a run of the autoscaler on the others. Each cell of the table is the slowest job from the ninth second on, in the coordinator's own cell and in the others. A usual job took 0.2 s.

| | killed | frozen for 8 s |
|---|---|---|
| 522e1c54, seed 1 | **5.75** and 0.51 s | 2.90 and 0.65 s |
| 04d9da7b, seed 1 | **5.75** and 0.56 s | 2.73 and 0.31 s |
| seed 2 | 2.87 and 0.70 s | 2.89 and 0.46 s |
| seed 3 | 2.92 and 0.64 s | 3.28 and 0.79 s |

The aim of 1 s for the others is met. That of 5 s is met for a freeze, and **missed in two kills of four.** A kill costs either about 2.9 s or twice that, as it did [before lending](cells.md#measurements). It is [traced since](faults-at-peak.md).

**The load moves.** Each cell's workers were read from `/v1/workers?cell=N` about once a second, and the workers' CPU from the operating system.

| | busy: before, after the move | the new hot cell's workers | median job, slowest |
|---|---|---|---|
| 24 workers, seed 1 | 60%, 75% | 2, then 12 after 7 s and 14 after 13 s, then 12 to 15 | 2.3 s, 5.8 s |
| 12 workers on 14 cores, with `--in-flight 16 --jobs 240` in place of `--load` | 71%, 70% | 1, then 8 after 13 s | 6.8 s, 10.8 s |
| 24 workers, seed 2 | | cut off after 140 s, near job 136 of 360 | one took 5.6 s |
| 24 workers, seed 3 | | cut off after 140 s, near job 73 of 360 | one took 16 s |
| 522e1c54, 12 workers on 16 cores, `--capacity-jobs 8 --jobs 200` | | cut off after 125 s, near job 193 | |

**The aim of 80% busy is missed.** In the first run the offered load may be the limit, since it is a share of a capacity that errs low. In the second, 16 jobs were always under way. Neither had a run with one cell beside it.
The fleet settled within 15 s in both. By the simulator's rule, which takes the load at its word, the first needed 15 workers, and had them once, after 24 s.

The limits of time were ours, and the first run took 116 s. Seeds 2 and 3 ran last and were far slower, even in their uploads: 0.7 to 1.4 s against 0.2. In seed 3 a leader also lost touch with the other cells. We suspect the host, but cannot rule out the service. Run them again.

**10,000 workers and 200 tenants,** in one run. All had joined after 27.6 s, and 600 jobs of 16 tiny chunks took 16.8 s: median 1.7 s, slowest 2.8 s. A coordinator's peak was 893 MiB.
We chose eight cells, since one leader had [failed with 4,000 workers](event-driven-scheduler.md) and jobs of 256 chunks. The fleet was almost idle, so this shows that the leaders hold so many workers, and not that they can keep them busy.

## What failed

- The first runs were 2% busy, even with one cell. The model's bucket is sized for one job's keys, and here every worker needs all of them.
- Batches took turns at 61 statements, so a tenant's repeats were answered from earlier proofs, and the load was lighter than we thought.
- A starved cell was not fed while any worker was being lent to it. We found by reading that a crowd which never leaves could so starve it for good.
- A worker that came back to a cell had that cell read up to 128 receipts for its payslips, one at a time. It now asks for none if it is owed none.

## The rules in full

A worker needs no setting. It serves one cell at a time, and its address chooses the first. After that the leaders lend workers to each other, so that they go where the work is. Nobody is lent while every cell has 1.5 times the cores that it wants, and half of its share.

A cell *wants* enough cores for its load, and to clear its queue in fifteen seconds. Its load is averaged over thirty seconds, but over four when it has a backlog, or changes by more than chance explains. A queue raises that to at most 2.5 times the cores that are busy. The fleet is shared out in this order, as far as it goes:

1. Each cell gets an eighth of an even share, even when idle.
2. A cell gets its tenants' reserved shares of the fleet, up to twice what it wants.
3. Cells get a quarter more than they want, since barriers leave cores idle. If that is too much, each tenant with jobs counts equally. So one tenant's backlog takes only what the other cells do not want.
4. Cells get twice what they want.
5. By their load of the last five minutes, they get up to four times that, or what their largest jobs can use, or 64 cores.
6. The rest is shared evenly, so that spare workers stay where their keys are used.

A lent worker first finishes its chunks, for up to 3 s. It leaves only once the other cell has welcomed it, and stays there for at least 10 s. It keeps its standing, and still collects its payslips from the cells that it has left.

| when | what happens |
|---|---|
| A cell has jobs and no worker, or its jobs have not advanced for 10 s | Each other cell sends it one every 2 s, down to half of its own share. A cell that has jobs gives up its last worker only after one of them has ended. |
| A busy cell's leader is [late for want of CPU](../docs/service.md#when-a-leader-steps-down) | It neither lends nor borrows, except as in the row above. |
| A worker does not go where it is sent | It works on where it is, but does not count towards that cell's share for 30 s. |
| A worker has reached no leader of its cell for 10 s | It serves any cell whose leader it can reach, as a stranger. |

Proven workers and strangers are shared out separately, so a crowd of free identities pushes no proven worker out of a cell. A cell keeps half of its share of proven workers by lot, however the others look. A cell with jobs lends no stranger to an idle one.
