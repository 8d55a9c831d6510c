# Closing the review's four attacks on the scheduler

[The review](reviews/scheduler-and-tests.md) has the attacks. Each test is now an ordinary one, with its limits and workload unchanged. The figures are those tests' own.

## A dear job kept an idle fleet closed

Admission divided the work in hand by the whole fleet's speed, though idle workers cannot share a request. A request now counts for 0.75 s at most.
The timer that let one job in every 1.5 s is gone. Instead, while over half of the fleet is idle, a run that has had no answer for 1.5 s counts for nothing until its next.

## A flood gained turns from a long job

The front of the line was the earliest live turn. It now also moves by the length of each turn that is served, as far as the first job that waits for the fleet.
Moving it to the served turn itself was rejected on paper: a stream of tiny jobs would push it on eight times too fast, and small jobs would lose their way past large ones.

The same credit could be saved behind a tenant's own limit of 32 jobs. So a tenant's waiting turns move up to the front when it gets room again.

## Strangers who take no work made each job cost a census

A layout now takes a census only if the whole fleet is small. That alone made the test fail in another way: the crowd stretched the census to 1.6 s, and admission steered by a stale share of idle workers. So the idle are counted between censuses, among the proven alone.

## The backstop's copies fed on themselves

The bound had to stay, and so had the simulator's check that no overdue request waits beside an idle worker. That ruled out a budget for copies, and passing over slow workers.

But the bound promises nothing unless one proven worker is within the operator's limits. So allowances are stretched only while every proven worker has just been seen beyond them. Attackers can end that, and cannot begin it.

Extra requests, when 16 workers become ten times as slow under one tenant's backlog, and when a third of them keep changing their speed:

| each row adds to the one above | ten times as slow (limit 10%) | changing speeds (limit 3%) |
|---|---:|---:|
| The three fixes above | 57% | 3.9% |
| Stretching the allowance's computing | 19% | 3.9% |
| Stretching all of it, since a light step waits behind a heavy one | 8.9% | 3.9% |
| While jobs queue, a reliable worker's misses do not cost it its share (chosen) | 6.9% | 2.8% |
| Open places take a worker from later turns only from eight allowances on | 6.9% | 2.6% |
| A worker that owes only copies counts as idle for admission | 7.3% | 2.2% |

Misses had made the queues uneven. A worker with a large penalty stood idle while requests grew overdue at the others, and was then sent their copies.

**What failed**

- Not recording a late answer as a miss while jobs queue: 14% and 5.3%. The penalty also damps placement's hedges.
- Forgiving a worker once it has answered again: 3.8%, since a late answer is itself the latest miss.
- Stretching the hedging budget's patience too, or counting a request for 0.375 s at admission: no gain.

**The last two rows were built, and taken out again.** They passed every test, and the benchmark's scenes count only their second halves. The one sign was that `market-250` fetched 6.4 keys for a job in place of 3.0. Counting its first 100 s, from cold, showed the cost:

| seeds 0 and 1 | median | 99% | hedged |
|---|---:|---:|---:|
| With both | 11.3 s, 12.6 s | 60 s, 46 s | 12.2%, 8.1% |
| With the open places' rule alone | 9.9 s, 7.1 s | 53 s, 38 s | 6.5%, 4.1% |
| With neither (chosen) | 9.3 s, 6.0 s | 47 s, 32 s | 6.0%, 4.4% |
| And with no forgiving, and no stalled run overlooked | 8.8 s, 5.7 s | 47 s, 32 s | 6.0%, 4.6% |

On a cold fleet the copies wait for downloads, so counting their workers as idle probably let in more jobs that needed downloads too.

**What is left.** One proven worker who is quick, or has not been timed for 30 s, keeps allowances as they are. So a fleet in which nearly all are too slow still gets many copies, as the bound demands.
