# The fleet simulator, and the search for the worst attack

**The problem.** Attacks on scheduling need hundreds of workers and real step times, and each try of a new rule needs all of them again.
Real runs take minutes on an idle machine. The [full simulator](simulator.md) proves a tiny circuit, so its latencies mean nothing.

**The choice.** Only the scheduler is real. Workers, the journal and blame are modelled, with step times from one timeline of 2^16-row chunks.
Every scenario on 256 workers, with 10 jobs each, took 9 s on eight busy cores. Running the whole core was not tried: it needs true answers, and so the real work.
Replies and verdicts are read from bytes, as the journal's are, because the scheduler checks no signature.

## Does it show what real workers show?

| the old scheduler | real workers | the model |
|---|---|---|
| `rejoin` | no job ended in 12 s (24 workers) | none in 150 s |
| `staircase`, 24 workers | slowest 1.75 T, no growth | 1.51 T, no growth |
| `staircase`, 256 workers | not run; an earlier emulation gave 3.6, 9, 25, 64 and 127 s | 2.4, 3.5, 5.7, 11, 25 and 39 s, and then it falls back |
| `grab`, 24 workers | 2.09 T | 2.37 T, with 49 of 64 chunks |
| `spoilers`, median | 3.0 T on 24 workers; 5 to 6 T on 256 machines | 4.8 T and 6.5 T |

It finds the same attacks, and is harsher on `spoilers`. With the new scheduler its clean jobs on 24 workers hedge 0.15% of requests, and real ones 3.5%: **its noise is too kind**.

A first staircase (half a step late, doubling) reached 27 s in eight jobs. Of 18 others, a whole step and a ratio of 2.8 reached 64 s, and is now the default.
It needs several groups of eight, so a third of 24 workers cannot climb. Understated times broke no target, with either scheduler.

## The search

A tactic is 18 choices: what to claim, when to answer, whether to fall silent, freeze, hand back, reconnect or take a new key, and in what turns.
A third of the runs are random, and the rest vary the five worst so far. The score is the slowest job. Nobody lies. The first two searches had no new keys.

| scheduler | workers | runs | slowest job | how |
|---|---:|---:|---|---|
| old | 256 | 64 | over 40 s, and growing from job to job | Claim 256 threads, every key and every chunk; a fifth of them hand back after 0.4 s. It was not among the known attacks. |
| a draft of the new | 64 | 160 | 5.2 s, 2.9 T | Claim every chunk, climb, and hand back after 1 s. |
| new, 12dd2d4 | 24 | 320 | 3.8 s, 1.8 T | Claim a slow link, a long round trip and every chunk; dawdle and freeze. |
| new, just before 12dd2d4 | 256 | 128 | **11.0 s, 4.6 T**, where the target is 9.2 s | Claim the slowest link, and fall silent in every other job. |
| new, with that mended (bb02e59) | 256 | 96 | 5.4 s, 2.5 T | Claim eight threads and every chunk, dawdle, and take turns to say after 3 s that the store failed. It also costs the scheduler ten times its usual CPU. |

At 12dd2d4 that last tactic takes 10.9 s in its first job, and at most 3.4 s in the next seven. With the true link the slowest is 3.7 s, so the claim is the cause.
A chunk's keys take 6 s at the slowest link that is believed, which was the wait: since 9551ced a slow link lengthens a deadline three times at most, and the tactic takes 4.0 s. The searches are short, so each figure is a lower bound.

```
shardproof-lab simulate-fleet --search 1 --jobs 8 --tactic '{"barrier_turns":1,"claims":{"dawdling":5.0,"link_bytes_per_s":1,"pong_delay_us":0,"threads":1,"worked":1.0},"evaders_one_in":1,"evasion":"silence","evasion_ms":1000,"grabs":false,"job_turns":2,"new_key_ms":null,"stairs":{"first_ms":30.0,"first_steps":1.0,"group":8,"growth":2.5,"ratio":2.8,"retreat":0.6}}'
```

## What went wrong

- A calm phase that passed the deadline left its runs to the next phase, and the model dropped replies for a chunk that was doubted at an earlier barrier. Both were the model's faults.
- A worker could open a new session only after losing the old one, and the gap hands its chunk to another. The shell now has `Action::Renew`, which only rogues use.

## Its end

This simulator had its own copy of proving, so the targets that were asserted against it said nothing of the real blame or journal. It was removed in e843aba, with its search.

Two ways to keep one simulator were weighed. Making the chunk function a parameter would have needed a modelled combiner, checks and judge, which is a second copy again.
In the scale model that was built, chunks of 32 rows are really proved, and only their times and sizes are those of large ones. It takes 2 s to simulate a full-size job, where the old one took milliseconds, which is too slow for a search.

## What is modelled

The coordinator, the workers' queues and caches, and the rogues are real. Step times, links, the stores and the leader's four cores are modelled. The gateway and the tenant's cores are left out. The leader's core thread is charged for each call and for each item that the scheduler reads; `leader_core_ms` gives the sum for a job.

**Its figures are a model's.** It was fitted to real runs of 2^25 gates. With `--upload-ms 700` it gave 3.9 s for their clean 4.2 s, 14.7 s for a backlog's 17.4 s, and 27 s for the sleepers' 27 s. For spoilers it gave 7.3 s against 12.9 s, but only the real ones began with verified work.
