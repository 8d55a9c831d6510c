# A false opening can cost a full-size job more than a second

**How it showed.** On 61c72ef two timed tests of the simulator missed their limits: a false opening cost 1.24 s where one is allowed, and a liar 2.04 times the clean job where 2 are. Both pass unchanged since 9c20da7, which only moved one of the collector's requests. So they pass by little.
Over seeds 0 to 4, a false opening now costs 0.90, 1.00, 0.86, 1.07 and 0.78 s.

**Found by.** CI.

**Cause.** Probably that each barrier now waits until a mark in the bucket holds its replies, or a restore would free a liar. Both tests were within about 1% of their limits before that, and other seeds were not measured then.

**Not fixed.** The waits that could go were removed: blame needs no mark, and a periodic mark does not follow one that was asked for.

**Tests.** Those two tests are as they were. `a_false_opening_costs_at_most_a_second_with_any_seed` in the lab's `timed.rs` runs seed 3, and is expected to fail. Another holds that seed to two seconds.

## With a new leader

The same shift at 9c20da7 made another case miss: a new leader in every job, beside a worker that claims every chunk. It takes 10.47 s, and its limit is 10.18 s. No fix has been tried.
That case left `a_new_leader_in_every_job_adds_to_the_targets_only_what_it_costs_a_clean_job`, whose other three are unchanged. With the same limit and seed it is now `a_new_leader_adds_no_more_beside_one_who_claims_every_chunk`, which is expected to fail. Another test holds it to a second more.
