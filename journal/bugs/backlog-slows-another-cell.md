# A job took over 30 s beside another cell's backlog

**Found by.** [A test of lending, replayed with other seeds](../runs/simulator.md#on-69b2e75c).

**How it showed.** With `simulate-lending --workers 48 --chunks 8 --phase-s 25 --load 0.5 --trouble hog,crowd --seed 8`, a job took 33.5 s. Its cell had five workers for ten seconds after its load rose, and the backlog's cell had 34.

**Cause.** A backlog takes every core that no other cell asks for. A cell asked only for enough to clear its queue in 30 s, which is also the test's limit.

**Fix.** It asks for enough to clear it in 15 s. The table has the slowest job of any other cell, in each of twelve seeds.

| the queue is cleared in | seeds | least | mean | most |
|---:|---|---:|---:|---:|
| 30 s | 0 to 11 | 16.9 s | 23.8 s | 33.5 s |
| **15 s** | 0 to 11 | 18.9 s | 22.8 s | 25.3 s |
| **15 s** | 12 to 23, after we chose | 21.0 s | 23.8 s | 28.7 s |

That shortens the tail, and is no bound. We also let a cell ask for ten times its busy cores, in place of 2.5. Alone that left seed 8 at 32.5 s, and with 15 s it added nothing there. Not kept.

**Cost.** More workers move on a full fleet. With `--workers 64 --chunks 8 --load 1.0 --phase-s 40` and seeds 0 to 2, there were 406 moves for 353, and the slowest job took 37.8 s for 40.3. At `--workers 48 --load 0.7`, seeds 0 to 3 still follow the load within 14 s.

**Test.** `nor_does_the_backlog_starve_a_cell_whose_own_load_rises_late`, in the lab's `lending.rs`.
