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

## It came back

After 3f9ffcd9, by which a full leader moves only late requests, seed 0 had jobs of 31.2 and 30.4 s. Undoing that commit passes the test, but leaves the mean over seeds as it was: it had only moved the draws. Undoing 70bf72e2, or either half of 2ef81a59, changed nothing in seed 0.

**Cause.** Beside a backlog a cell got exactly the cores that it wants, as if they could compute all the time. Even this full fleet is only 72 to 89% busy, so the cell fell behind until its queue made up the difference.

**Fix.** The round that is fair between tenants gives a quarter more than is wanted. A fleet that has twice what its cells want is shared as before. The table has the slowest job of any other cell, in the model.

| | seeds | seed 0 | mean | most |
|---|---|---:|---:|---:|
| Before | 0 to 10 | 31.2 s | 22.9 s | 31.2 s |
| Without 3f9ffcd9 | 0 to 10 | 27.0 s | 23.0 s | 27.0 s |
| The queue is cleared in 10 s | 0 to 10 | 21.3 s | 21.5 s | 24.2 s |
| The same, up to five times the busy cores | 0 to 3, and 8 | 19.1 s | 17.7 s | 20.4 s |
| Every cell wants a quarter more | 0 to 3, and 8 | 22.0 s | 18.1 s | 22.0 s |
| **A quarter more in the fair round** | 0 to 10 | 19.4 s | 18.7 s | 23.4 s |

Clearing in 10 s [was worse at full load](../lending.md#at-full-load). Wanting more everywhere would also start lending sooner in fleets that keep up.

**Cost.** The backlog gets fewer workers, so the second phase is about 84% busy, for 86%. At `--load 0.7`, seeds 0 to 2 follow the load within 12 s, for 13 s, and the slowest job outside cell 0 takes 12.2, 20.2 and 12.1 s, for 17.6, 14.5 and 14.6. We did not run `--load 1.0`, nor real processes.
