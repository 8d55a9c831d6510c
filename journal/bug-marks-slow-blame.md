# A false opening can cost a full-size job more than a second

**How it showed.** On 61c72ef two timed tests of the simulator missed their limits: a false opening cost 1.24 s where one is allowed, and a liar 2.04 times the clean job where 2 are. Both pass unchanged since 9c20da7, which only moved one of the collector's requests. So they pass by little.
Over seeds 0 to 4, a false opening now costs 0.90, 1.00, 0.86, 1.07 and 0.78 s.

**Found by.** CI.

**Cause.** Probably that each barrier now waits until a mark in the bucket holds its replies, or a restore would free a liar. Both tests were within about 1% of their limits before that, and other seeds were not measured then.

**Not fixed.** The waits that could go were removed: blame needs no mark, and a periodic mark does not follow one that was asked for.

**Tests.** The two tests are as they were. `a_false_opening_costs_at_most_a_second_with_any_seed` in the lab's `timed.rs` runs seed 3, and is expected to fail. Another holds that seed to two seconds.
