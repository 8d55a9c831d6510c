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

**Not measured on real processes:** the moving load, a frozen coordinator, and 10,000 workers. Our machine was too busy. For the first, give `bench` the options `--cells 4 --tenants 4 --skew 0.7 --swing --load 0.95`. For the second, add `--freeze-s 8` to [the command that kills one](cells.md#measurements).

## What failed

- The first runs were 2% busy, even with one cell. The model's bucket is sized for one job's keys, and here every worker needs all of them.
- Batches took turns at 61 statements, so a tenant's repeats were answered from earlier proofs, and the load was lighter than we thought.
- A starved cell was not fed while any worker was being lent to it. We found by reading that a crowd which never leaves could so starve it for good.
- A worker that came back to a cell had that cell read up to 128 receipts for its payslips, one at a time. It now asks for none if it is owed none.
