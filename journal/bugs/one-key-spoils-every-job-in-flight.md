# One key can spoil an attempt of each job in flight

**Still open.** No fix exists while verification is optimistic. The attempt now [ends sooner](#rewinding-at-the-verdict).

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

## Rewinding at the verdict

We put that replay back, for first attempts, since spoiled jobs are the 99th percentile. The run holds its next barrier, replays the convict's chunks, and rewinds only if one is false. So a truthful run loses no attempt, and new challenges follow only a recorded verdict on a key that lied in that run.

This is `simulate-fleet --scenario market --chunks 39 --upload-ms 1000 --gap-ms 700`, changed to have no churn, and one worker that lies in every job and returns under new keys. It had 60 jobs on 84 workers, and 50 on 168. Each pair is without and with the replay, in seconds.

| workers | lie | seed | the mean spoiled job | the slowest | the mean clean job |
|---:|---|---:|---|---|---|
| 84 | `lie:wires` | 0 | 7.37, 7.33 | 9.25, **11.17** | 5.88, 6.19 |
| 84 | `lie:wires` | 1 | 6.25, 5.97 | 7.49, **8.79** | 4.54, 4.41 |
| 84 | `garbage` | 0 | 7.82, 6.95 | 10.99, 9.21 | 5.79, 4.95 |
| 84 | `garbage` | 1 | 6.50, 5.98 | 8.05, **8.66** | 4.53, 4.75 |
| 168 | `lie:wires` | 2 | 4.53, 4.42 | 7.62, 7.62 | 3.04, 3.00 |
| 168 | `lie:wires` | 3 | 5.43, 5.00 | 8.59, 8.59 | 4.30, 4.47 |
| 84 | `lie:open` | 0 | 4.38, **4.52** | 6.09, **7.22** | 3.89, 4.13 |
| 84 | `lie:open` | 1 | 3.57, **3.73** | 4.10, **4.54** | 3.45, 3.53 |

**After a false commitment the mean spoiled job gains 0.4 s, and the slowest gains nothing.** We had hoped for more. The first job to fail cannot gain, and the others have little of their attempts left by then. Where the convict told the truth, a job waits for the replay in vain.
The model's leader does one task at a time, and these runs have a verdict every three seconds, where the target has one in ten. So its replays queue more than real ones should. We did not check that on real processes.

**The second liar.** Answers at or before the false barrier stay, and the next attempt judges them. Later ones are discarded with no opening. A lie among those has spoiled nothing, and is named only if its worker's sample finds it. Early blame already allowed that for one barrier.

**Tests.** The new ones are in `accountable`'s `early.rs`. `a_key_that_is_convicted_in_another_run_spoils_no_attempt_of_this_one` in `accountable`'s `blame.rs` is expected to fail.
