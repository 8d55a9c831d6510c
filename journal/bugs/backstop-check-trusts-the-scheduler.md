# Two checks of the scheduler could miss its faults

**Found by** an independent review of loosened checks.

**The backstop's check** took each request's age, and the list of laggards, from the scheduler. A stretch that stuck, or a false list, would have passed.
It now keeps its own clock, and computes allowances by the manual's formula. It takes the greater of its own age and the scheduler's. A stretch or a laggard counts only if the simulator's own record of orders and reports bears it out. Who is idle, and who holds a key, still come from the scheduler.
With an eightfold stretch planted, seeds now fail. One small run with a planted list of laggards still passed, so that half is not shown to work.

**`a_clean_fleet_is_steady_and_hedges_little`** divided the work of clean jobs by that of one other clean job. Six seeds gave 0.98 to 1.04 against a limit of 1.03, and hedges that all jobs had cancelled out.
It now measures the time that went into second copies and rebuilding, which is 0.4 to 0.9%. The limit is 2%, on four seeds.
