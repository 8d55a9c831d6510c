# A false opening could cost a full-size job more than a second

**How it showed.** On 61c72ef two timed tests of the simulator missed their limits: a false opening cost 1.24 s where one is allowed, and a liar 2.04 times the clean job where 2 are. Both pass unchanged since 9c20da7, which only moved one of the collector's requests. So they pass by little.
Over seeds 0 to 4, a false opening then cost 0.90, 1.00, 0.86, 1.07 and 0.78 s.

**Found by.** CI.

**Cause.** It is not the marks, as we first thought. The slow job is the first, whose liar has verified work. It holds more chunks than a newcomer, and the leader replayed each in full, since no answer of a convict is kept unchecked. The other nine jobs cost 0.5 to 0.8 s.

**What failed.** We first looked for a needless wait on the path of blame, with seed 3. The second and third changes break a promise, and only show the most that any such change could gain.

| change | a false opening costs | a colluding third, seed 0 |
|---|---|---|
| none | 1.07 s | 33.3 s |
| No mark before a challenge that the failed attempt has shown already. It gained nothing, so it was not kept. | 1.07 s | 33.3 s |
| Neither blame nor the rewind waits for its commit | 1.08 s | 33.0 s |
| No challenge waits for a mark | 1.06 s | 30.4 s |

## The trace

We printed each task of the leader with its virtual time. This is the first job of seed 3, whose liar has five chunks. The trace was taken after the fix. The figure for full replays of the other chunks is four times the model's 201 ms, and one fetch.

| after the proof has failed | ms |
|---|---:|
| The commit of the last barrier's record (from a trace of `garbage`) | 13 to 19 |
| Diagnosis | 16 |
| Fetching and replaying the first chunk, which convicts | 216 |
| Filing both copies of the evidence, side by side | 10 |
| The liar's other four chunks: full replays before, and openings now | about 815, now 264 |
| Verifying the mended proof, which is new | 16 |
| The commit of the rewind, and combining again | 50 |

So the time is computation on the leader's four cores. No mark is on this path, since a repair shows no new challenge.

## The fix

After a false opening, frugal blame computes only the true openings of the convict's other failed chunks, and verifies the proof that they give.
If it verifies, the convict's earlier answers stay, as they would in any verified proof. If not, the chunks are replayed in full, as before.
No worker sees that proof and it is not an attempt, so a key still spoils one attempt at most. A chunk that fails its checks even with its true opening is replayed at once, which finds a second liar in it.

The slowest of ten full-size jobs took this much longer than the clean one, in seconds. No other change to blame is between the rows, and the clean job's time is the same in both.

| seed | 0 | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|---:|
| before | 0.95 | 0.87 | 0.88 | 1.10 | 0.80 |
| after | 0.54 | 0.92 | 0.69 | 0.56 | 0.46 |

The first job, which has the most chunks to repair, now costs 0.37 to 0.56 s. The slowest jobs of seeds 1 and 2 are later ones, and were not traced.
A fleet with no liar has such jobs too: of 24 clean jobs with seed 0, one took 0.55 s longer. We suspect that a slow worker gets a chunk again once its slowness has been forgiven.

The model charges an opening 31% of a replay, by the formula that audits already used. We did not time it on real chunks. [The measured steps](../workers-pay.md#weights) of `payments` give 30% for the opening alone, and rebuilding the chunk comes on top, so the real gain is somewhat smaller.

**Cost.** A liar that also proves another witness in one chunk makes the leader compute the openings and one verification in vain. The model also undercharges a chunk that fails with its true opening, since it takes the cost before the work. `lie:open` has no such chunk.

**Not built.** The first chunk could be judged at its opening first too, which would save 140 ms. But false wires fail the same check, and would then pay for an opening.
After other lies, blame takes about 290 ms, and the fleet then needs about 200 ms for the liar's wires. Those two could overlap, if a run could ask for the next attempt's answers during blame.

**Tests.** `a_false_opening_costs_at_most_a_second_with_any_seed` in the lab's `timed.rs` runs seed 3, and is no longer expected to fail. `false_openings.rs` in `accountable` holds the cost, the single attempt and the conviction of a second liar.

## A liar can more than double a full-size job

**Fixed since,** [in placement](../rebalancing.md), which also gave the test with a new leader a margin. What follows is the earlier attempt.

`one_liar_at_most_doubles_a_full_size_job` fails: with `garbage`, the last job takes 7.21 s, and 7.08 s are allowed. The fix above changes none of its times.
It passed at 80150ee, with 7.38 s against 7.54. Since then a clean job has gained more than the slowest spoiled one. The test keeps its limit and seed, and is expected to fail. It also fails outright beyond 7.38 s, and false wires have a test of their own, which passes.
Blame is 0.28 s of that job. Its heavy barriers are about a quarter slower than usual in both attempts, which fits one chunk on the fleet's slowest kind of machine.

We tried offering one chunk elsewhere when its home is measured to have 1.25 times the most work that the layout gave to any.

| when a chunk may move | clean job | slowest job, seed 0 | mean spoiled job, two lies, seeds 0 to 3 |
|---|---:|---:|---:|
| never | 3.54 s | 7.21 s | 6.25 s |
| after a failed proof | 3.54 s | 6.59 s | 6.24 s |
| in every attempt | 3.34 s | 6.74 s | not run |

The second row, which is commit 39fa8d2, passes every timed test, but by chance: the slow job is still there, and the liar happens not to spoil it. With seed 2 and `lie:wires`, the slowest job went from 6.88 to 7.05 s.
The third row is faster in this one run, but its limit falls to 6.69 s with the clean job's time. Together with asking for the liar's wires during blame, it might leave a real margin.

## A colluding third

Ten keys spoil ten attempts of one job, which takes 32.1 to 34.5 s over seeds 0 to 4. The target is 30 s. The first table shows that it is missed even with no marks at all. It was met while blame kept a convict's other answers unchecked, which let one key spoil many attempts.

**Fixed since.** A trace of seed 0 had 6.5 s in the test of every chunk's wires at the second failure. Six attempts had a false round or table, and each ran on to its opening. [Early blame](../early-blame.md) left those alone, as it was for first attempts only, and for liars with four chunks.
The colluder who answers first is a quick one, with more.

| the first job, seconds | seed 0 | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|---:|
| before | 29.0 | 29.2 | 29.8 | 31.0 | 29.0 |
| early blame in later attempts | 30.0 | 27.0 | | | |
| **and for up to eight chunks,** as other blame has it | 24.1 | 23.7 | 24.4 | 23.8 | 24.0 |

`a_colluding_third_cannot_hold_a_full_size_job_for_thirty_seconds` passes with its limit and seeds. **Our aim of 20 s is missed.** The rest is the test of the wires, and ten blames of about 0.9 s.

- That test could wait until a lie in the wires shows, which would give about 17.5 s here. But a colluder could then hide one until the last attempt, and start the whole series again. We kept the test.
- The gain is against lies that the next round shows. A colluder who keeps a lie up until the opening loses nothing, and can add short attempts, each for one more key. So a run is cut short only beyond every earlier cut, which bounds those to one for each barrier.

## With a new leader

A new leader in every job, beside a worker that claims every chunk, took 10.47 s and missed its limit. It takes 10.12 s now that [the next leader replays doubted replies](junk-is-lost-with-its-leader.md), and the limit is 10.18 s.
So `a_new_leader_adds_no_more_beside_one_who_claims_every_chunk` passes with the same formula and seed, but by so little that any change to the order of events can make it fail.
