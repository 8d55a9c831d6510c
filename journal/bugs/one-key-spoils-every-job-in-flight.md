# One key can spoil an attempt of each job in flight

**Still open.** No fix exists while verification is optimistic.

**How it shows.** A key lies in several runs at once. The first to fail convicts it, and each of the others then fails an attempt too, which costs no new key.

**Found by.** An independent review, by reading.

**Cause.** Its lies have gone into those runs' challenges before anything has been checked.

**What was considered.** Whatever follows a false challenge is wasted, so only the moment of the rewind can change. To rewind every run at the conviction would also cost an attempt
in each run where the key told the truth. To prevent the loss, each answer must be checked before the next challenge, which costs as much as computing it, or a key must work for one job at a time, which leaves most of a shared fleet idle.

**A cap of one job, tried roughly.** We set each key aside in all other runs from its first answer until its run ended, and ran `simulate-lending --cells 1 --workers 24 --chunks 8 --phase-s 15 --load 0.7` once with that and once without. With no liar, the median job of the two phases took 6.2 s and 9.5 s, against 3.9 s and 5.2 s. The slowest took 17.9 s, against 7.3 s. So every job would pay about what a spoiled attempt costs now, and we did not keep it. A higher cap would only bound the number of jobs.

**Replaying at the conviction, tried.** We had early blame replay a convict's chunks at the run's next barrier, and rewind only if one was false. The run had eight chunks, and false wires in one.

| barriers passed at the conviction | a second liar | requests after that, without the replay | with it | is the second liar named with it? |
|---:|---|---:|---:|---|
| 2 | none | 88 | 56 | |
| 4 | none | 72 | 56 | |
| 2 | at the helper | 130 | 56 | **no** |
| 2 | at the next barrier | 123 | 56 | **no** |
| 4 | the same | 107 | 73 | yes |

Every run still rewound to its first barrier, so the attempt is lost all the same, only sooner. And an attempt that is cut short has no openings, so no check shows the other lies in it. They would only be sampled. Without the replay, each of those liars was named. We undid it.

Each of those runs loses one attempt at most to that key, the key is paid for none of them, and no result is wrong.

**Tests.** `a_key_that_is_convicted_in_another_run_spoils_no_attempt_of_this_one` in `accountable`'s `blame.rs` is expected to fail.
