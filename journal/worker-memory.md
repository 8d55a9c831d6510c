# A worker whose chunks do not all fit

**The problem.** Two workers took twice as long on a large circuit as they did with more memory. With one worker and 32 chunks of 2^15 random gates, 80150ee took 8.1 µs a gate with 2 GiB, and 13.8 with 256 MiB. A late sum-check step took 1.03 s in place of 0.03 s.

There were two causes.

**The default was 1.5 GiB on any machine.** That holds about three million gates. The default is now half of the threads' share of the machine or container, at most 2 GiB a thread, and never under 1.5 GiB.
The cap is there because several workers that are each pinned to a core all see the whole machine's memory.

**The least recently used part was evicted.** A run asks for its chunks in turn at each barrier, so that is always the chunk that is needed next. Once one chunk did not fit, all were rebuilt at every barrier. The order is now:

1. Keys that no chunk uses.
2. Bases, which only three steps read.
3. A chunk that was not asked for during a whole round, as one of a stalled run or a lost hedge.
4. The chunk that was used last.

With room for six chunks of eight, at most three are now rebuilt at each barrier, where the old order rebuilds all eight. `only_the_chunks_that_do_not_fit_are_built_again` counts that.

| option | why not |
|---|---|
| Answer the chunks that are in memory first | The scheduler expects answers in its own order, and would hedge the others. |
| Always evict the latest | A stalled run would keep its memory for good. |
| Write chunks' state to disk | Not tried. |

**CPU time is not settled.** With 400 MB for the same 32 chunks, 80150ee took 11.5 and 14.6 µs a gate, and the new order 9.2, 15.8 and 13.2. The machine was overloaded, so the spread hides any gain.
The process's peak rose from 360 to 397 MiB. The new default was not timed.
