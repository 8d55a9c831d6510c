# Stated inputs were `too_large` after a change of leader

**Found by.** An independent test of intake.

**How it showed.** A batch of 2,048 witnesses was refused as the first of a term, and was taken 12 s later.

**Cause.** While no worker has the calculator, the leader calculates all, and it asked for the memory of all at once.

**Fix.** It calculates as many at a time as the tenant's memory holds.

**Cost.** None.

**Tests.** `stated_inputs_need_not_fit_the_leaders_memory_all_at_once`.
