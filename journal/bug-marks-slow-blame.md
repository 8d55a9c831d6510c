# A false opening can cost a full-size job more than a second

**How it showed.** On 61c72ef two timed tests of the simulator missed their limits: a false opening cost 1.24 s where one is allowed, and a liar 2.04 times the clean job where 2 are. Both pass unchanged since 9c20da7, which only moved one of the collector's requests. So they pass by little.
Over seeds 0 to 4, a false opening now costs 0.90, 1.00, 0.86, 1.07 and 0.78 s.

**Found by.** CI.

**Cause.** It is not the marks, as we first thought. The slow job is the first, whose liar has verified work. Probably it holds more chunks than a newcomer, and the leader replays each in full, since no answer of a convict is kept unchecked. The other nine jobs cost 0.5 to 0.8 s.

**Not fixed.** We looked for a needless wait on the path of blame, with seed 3. The second and third changes break a promise, and only show the most that any such change could gain.

| change | a false opening costs | a colluding third, seed 0 |
|---|---|---|
| none | 1.07 s | 33.3 s |
| No mark before a challenge that the failed attempt has shown already. It gained nothing, so it was not kept. | 1.07 s | 33.3 s |
| Neither blame nor the rewind waits for its commit | 1.08 s | 33.0 s |
| No challenge waits for a mark | 1.06 s | 30.4 s |

One way is left, and was not tried: to compute only the true openings, and verify the proof before the convict's other answers are replayed. If that proof failed too, it must not count as an attempt.

**Tests.** Those two tests are as they were. `a_false_opening_costs_at_most_a_second_with_any_seed` in the lab's `timed.rs` runs seed 3, and is expected to fail. Another holds that seed to two seconds.

## A colluding third

Ten keys spoil ten attempts of one job, which takes 32.1 to 34.5 s over seeds 0 to 4. The target is 30 s. The table shows that it is missed even with no marks at all. It was met while blame kept a convict's other answers unchecked, which let one key spoil many attempts.
`a_colluding_third_cannot_hold_a_full_size_job_for_thirty_seconds` is expected to fail, and another test holds it to 90 s.

## With a new leader

A new leader in every job, beside a worker that claims every chunk, took 10.47 s and missed its limit. It takes 10.12 s now that [the next leader replays doubted replies](bug-junk-is-lost-with-its-leader.md), and the limit is 10.18 s.
So `a_new_leader_adds_no_more_beside_one_who_claims_every_chunk` passes with the same formula and seed, but by so little that any change to the order of events can make it fail.
