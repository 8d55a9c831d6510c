# A crash just after a stranger's trial repeated a step

**How it showed.** `crash_points` failed now and then with "the crash in batch 0 redid helper of chunk N".

**Found by.** CI.

**Cause.** A stranger's trial signs the first step of a chunk whose home is another worker. The home then computed the second step, and the leader died. The journal names only signers, so the next leader took the stranger for the home, and had it compute that step again.

**Fix.** At the second barrier of a resumed run, a chunk whose signer is a stranger goes to another worker who claims it, if there is one. That claim counts towards the usual limit of twice a share, so a false one gains nothing new.
Recording trials in the journal would also do, at the price of a new record.

Rebalancing and retests also give a chunk to another worker, but neither happens with `--no-hedging`. With hedging, a crash can still repeat the step of a chunk that has just moved.

**Tests.** `a_chunk_whose_first_step_was_a_strangers_trial_is_resumed_at_its_home` in the scheduler's `placement.rs` forces the order. `nor_does_one_just_after_a_strangers_trial` in `crash_points.rs` failed in one run of eight before the fix.
