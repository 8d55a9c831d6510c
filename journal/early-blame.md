# Blame before the proof is whole

In [the whole target](the-target.md#the-fifth-question), 32 liars spoiled 53 of 4,600 jobs, whose median was 11 s. Those alone use up the 1% that may take over 10 s.

## Where the time goes

These are medians in seconds, of the spoiled jobs that have a whole timeline.

| | jobs | upload and first attempt | blame | until the next request | second attempt | all |
|---|---:|---:|---:|---:|---:|---:|
| The whole target, on crowded hosts | 44 | 6.7 | 0.75 | 0.34 | 2.4 | 11.1 |
| One cell of it, on quiet hosts | 11 | 4.4 | 0.33 | 0.15 | 1.8 | 7.0 |

Blame covers the diagnosis, fetching keys and slices, the replay, the evidence and the verdict. As [before](spoiled-jobs.md), it is the small part. The rest of the loss is that every barrier after the lie is passed twice.

**The floor depends on when a lie can first show.** The rogues' logs give each spoiled job's first lie. They do not name its kind, so the split of the first two rows is our estimate.

| the first lie | jobs | it can show | the floor, beyond a clean job and a replay |
|---|---:|---|---|
| A table, a fold, or a grid that does not add up | about 21 | at its own barrier | nothing |
| A grid that adds up, or a helper of other values | about 13 | at the next barrier | one barrier |
| An opening | 5 | at its own, which is the last | nothing, as it was already |
| A commitment | about 14 | only at the opening | every later barrier again |

## The design

The combiner now makes the verifier's checks as the proof grows: each round against the claim, and the fold against the value. It has the summed grids anyway, so a clean job pays one interpolation a round.

When a check first fails, the run holds that barrier back, and checks each chunk alone. It replays those that fail, with the other chunks of their latest signers, if all are at most four.
If no lie is older than the last barrier on record, the attempt is cut short. Otherwise it goes on to its end, with the liar already banned.

| promise | why it holds |
|---|---|
| No challenge before what it depends on is durable | A barrier that is held back gives no challenge. The rewind follows the verdict, as before. |
| A second liar is named | The next attempt keeps every other answer on record, since each has the same request. Its proof or its blame judges them. |
| A key spoils one attempt of a run | All its chunks have been replayed, or the attempt is not cut short. |
| A crash frees nobody | The suspects' replies at that barrier are recorded as doubts. |
| Nor does a damaged key or slice | The barrier then goes on record, and the attempt fails at its end. |

No record has a new form. A full attempt after a short one is still blamed frugally.

Later attempts are now [cut short too](bugs/marks-slow-blame.md#a-colluding-third), and replay up to eight chunks of a large run. We first allowed eight in first attempts too. The slowest of 20 small jobs with `garbage` then took about 4.0 s for 3.65, and nine seeds of ten broke the limit of twice a clean job.

## What it gains

This is the mean time of the spoiled jobs in `simulate-fleet --workers 42 --chunks 39 --log-chunk 16 --upload-ms 1000 --scenario cheater --lie LIE`, over seeds 0 to 2. A clean job takes 2.44 s either way.

| | `lie:table` | `lie:rounds` | `lie:helper` | `lie:wires` | `garbage` |
|---|---:|---:|---:|---:|---:|
| Before | 3.76 | 3.78 | 3.65 | 3.73 | 3.75 |
| **Early blame** | 2.85 | 2.99 | 3.65 | 3.73 | 3.75 |

The slowest job fell only from 4.95 to 4.12 s for the table, and rose from 4.74 to 4.81 s for the rounds.

## What it costs

- If the lie is one barrier old, the answers to its false challenge never go on record, so that one step is unpaid. It has no MSM. A second liar who lies only there is not named, unless its chunk fails the check. Its lie has spoiled nothing.
- If the lie is older, the early replay gains this job nothing, and blame repeats it. Other jobs gain the earlier ban. Without lanes the first round follows two commitments, so no early blame begins there.
- Two liars can now cost two attempts where they shared one. The first is short. With `--max-attempts` below 3, no attempt is cut short.

## Options

| | why not |
|---|---|
| Check every chunk at every barrier | It binds each chunk's grid for every clean job. The check of the sum misses only errors that cancel, which leave the proof valid. |
| Cut the attempt short whatever the lie's age, or when another job convicts the liar | The answers in between would have no openings. To pay them, the audit would replay a step for every worker, and a second liar could still escape. |
| Record the barrier with the false challenge, and pay for it | The same audit, for one light step. |
| Finish the spoiled attempt beside the new one | It needs a journal of two attempts at once. For a false commitment it helps only jobs other than the first to fail. |
| Replay a convict's chunks in other jobs before their proofs fail | It saves at most blame's 0.3 to 0.75 s, and costs a replay in each job where the convict told the truth. |

**We expected earlier bans to spare many jobs, and they can spare few.** A worker serves several jobs at once, and began to lie in most of them within a second. Only about ten of the 53 first lies came later than that.
Only a check of each answer before its challenge would help, and for a commitment that costs as much as computing it.
