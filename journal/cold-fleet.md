# A cold fleet

**The problem.** In [the whole target](the-target.md#the-eighth-question) only half of the first ten seconds' batches were in time, though the workers had joined a minute before. On [the taped load](where-the-time-goes.md) the first jobs took up to 15.7 s, and later ones 5.
We guessed that new workers lacked keys, and that nobody had timed them.

## The model

These are variants of the scheduler's scene `tail-39-126`: 168 workers, three circuits, 2.5 batches a second, and a store of 180 MB/s. The circuits are registered at the start, and the full load begins 50 s after the last worker has joined.
In **fresh** there has been no job before. In **young** a quarter of the fleet has worked for 30 s, and in **old** for 150 s. Each figure is the batches that took over 10 s, of about 335 in the first 55 s of seeds 0 to 2.

| | fresh | young | old | fresh: the first ten seconds' median and slowest, s | fresh: MB of keys a job |
|---|---:|---:|---:|---|---:|
| before | 169 | 84 | 12 | 17.8, 26.7 | 86 |
| stocking alone | 45 | 6 | 24 | 10.3, 13.9 | 44 |
| probation alone | 151 | 53 | 15 | 15.5, 24.2 | 81 |
| **both** | **10** | **4** | 17 | **8.1, 14.5** | 39 |
| for scale: every worker proven from the start, with neither | 19 | | | 8.3, 13.7 | 52 |

A warm cell's median there is 6.2 s. In **old** nothing is gained, and the differences are about what a change of draws gives.

**So the cause was the line of strangers, and timing hardly matters.** The last row times nobody, and is nearly as good as the fix.

- Keys were prefetched only for the pool, which is the front of the line. So all four copies went to a few dozen workers.
- Each of those went to the back of the line with its first request, and out of the pool. The next job saw only strangers without keys.

**Stocking.** While strangers wait and there is no job, the copies are spread over all workers. **Probation.** A stranger that has answered stays in the pool, unless it leaves a request to others.

## What lost

| | fresh | young | old | |
|---|---:|---:|---:|---|
| Two chunks of each circuit for each worker, in place of one | 32 | 10 | 6 | The store is still sending when the load begins. A quicker store would favour it. |
| The pool's four copies first, and then the stock | 10 | 63 | 7 | It is safe against false claims, but leaves no copy to spread. |
| Every stranger in the pool, always | 28 | | | A crowd of free identities could then fill it. |

We did not time workers before the load. A request needs a witness, and a circuit has none at its registration.

## What it costs

- Strangers who claim keys can keep an idle cell from prefetching. With a job in hand only the pool's copies count, as before.
- An idle cell may send up to sixteen copies of a circuit's keys, where it sent four. No crowd can raise that.
- A stranger gets out of the line for one answer, before a proof has vouched for it. A false one convicts it.

**Still late.** With twice the fleet and the load on that same store, and one job just before, the first ten seconds' median fell from 33.7 s to 12.6, which still misses. None of this has been measured on real processes.
