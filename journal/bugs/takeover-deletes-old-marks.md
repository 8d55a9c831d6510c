# A new leader deleted old marks before it led

**Found by.** A stress test on real processes, with the stores far away.

**How it showed.** With 100 tenants the bucket keeps 2,000 to 3,000 marks. After a plain SIGTERM nobody led for 8 s on a hosted bucket, and for 100 s across three sites. On loopback the same deletes take a fraction of a second, so no test had noticed.

**Cause.** A term's first mark is a checkpoint, which frees all but the last 256 marks. `Sealed::mark` then deleted them before it returned, 32 to a request, and the term waited for that. Garage takes a round trip or two for each object.

**Fix.** `mark` only marks. `keep_tidy`, which already ran each second beside the term, does the deleting. A restore leaves it to the next leader too.

| seconds with no leader after SIGTERM, with 100 tenants and 2,900 marks | before | after |
|---|---|---|
| a hosted bucket's delays | 7.6, 7.9 and 8.2, with 70 deletes | 0.6 |
| three sites, 30 to 60 ms apart | 97.5 and 107.6, with 77 deletes | 3.6 |

Each figure is one run on a busy machine. What is left across sites does not depend on deletes. From reading, it is the opening's round trips in turn, and a first checkpoint of 4 MB.

We then read the rest of a takeover for anything that grows with the service's age.

| step | grows with | now |
|---|---|---|
| Listing the marks | the marks that are kept: up to four pages in turn | It starts at the oldest mark that the head names, so it is one short page. A bucket that has fewer than two marks from there on is listed whole, since it is old, foreign or just restored. |
| Reading the metadata store, and the first checkpoint | tenants and live jobs, not age | unchanged |
| Reading cut keys | active circuits | unchanged: a standby has them on its disk |
| Reading pages of verdicts | one round trip for each 8,192 convicts | unchanged: the term begins without them after 3 s |

**Not chosen.** Deleting the groups side by side would shorten the wait, and keep it.

**Tests.** `a_term_begins_before_the_old_marks_are_deleted`. `old_marks_are_deleted` now lets the term run, since `mark` alone deletes nothing.
