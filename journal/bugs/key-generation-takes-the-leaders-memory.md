# Key generation took the leader's memory

**How it showed.** A file of 644 KiB took 5 GB, and an R1CS with one long constraint took 6.5 times its size.

**Found by.** An independent review of 5b42e6e.

**Cause.** The planner remembered a slope for each gate of each kind of row. Conversion held a constraint several times over for each of three layouts. Nothing priced either, nor the rows that are cut at once.

**Fix.** Opening a file and making its keys are each priced before they run, from a budget of 12 GiB. The slopes are forgotten at 2^16. Wide rows are cut in shorter waves and read on fewer threads.
A constraint may have 2^20 terms. Only a relation as small as an R1CS's keeps the numbers of its source constraints, which could otherwise take a gigabyte a blob.
A child process with a limit was considered. It would have had to open the setup again, and to pass every key through a pipe.

**Test.** `the_largest_step_holds_up_no_other_and_stops_with_its_token` in `intake/keygen.rs`, and `key_generation_takes_little_memory_whatever_the_file` in the API tests.

**Cost.** One more pass over an R1CS. A longer constraint must be converted by its tenant, with `shardproof convert`.
