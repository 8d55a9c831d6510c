# One key can spoil an attempt of each job in flight

**Still open.** No fix exists while verification is optimistic.

**How it shows.** A key lies in several runs at once. The first to fail convicts it, and each of the others then fails an attempt too, which costs no new key.

**Found by.** An independent review, by reading.

**Cause.** Its lies have gone into those runs' challenges before anything has been checked.

**What was considered.** Whatever follows a false challenge is wasted, so only the moment of the rewind can change. To rewind every run at the conviction would also cost an attempt
in each run where the key told the truth. To prevent the loss, each answer must be checked before the next challenge, which costs as much as computing it, or a key must work for one job at a time, which leaves most of a shared fleet idle.

**A cap of one job, tried roughly.** We set each key aside in all other runs from its first answer until its run ended, and ran `simulate-lending --cells 1 --workers 24 --chunks 8 --phase-s 15 --load 0.7` once with that and once without. With no liar, the median job of the two phases took 6.2 s and 9.5 s, against 3.9 s and 5.2 s. The slowest took 17.9 s, against 7.3 s. So every job would pay about what a spoiled attempt costs now, and we did not keep it. A higher cap would only bound the number of jobs.

Each of those runs loses one attempt at most to that key, the key is paid for none of them, and no result is wrong.

**Tests.** `a_key_that_is_convicted_in_another_run_spoils_no_attempt_of_this_one` in `accountable`'s `blame.rs` is expected to fail.
