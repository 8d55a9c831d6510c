# A failed job named a later input than its first bad one

**Found by.** An independent test of lots.

**How it showed.** Input 1 had wrong stated values, and input 3 failed an assertion. The job named input 3.

**Cause.** The leader ran each of three checks over all inputs, and reported the first check that failed.

**Fix.** A check that fails leaves the earlier inputs to the later checks.

**Cost.** After a calculator's failure, the inputs before it are calculated a second time.

**Tests.** `a_failed_job_names_its_first_bad_input_whichever_check_that_fails`.
