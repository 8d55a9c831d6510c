# Simulated workers could not get slices from the leader's memory

**Found by.** The simulator: seed 842011940 with `--stacked` had not ended after 1,800 s, though it had an honest and quick worker.

**How it showed.** Two packs of a job were damaged. Workers handed back five of its chunks at each barrier, over 45,000 times in all, and yet the job did not fail. Each of over 50 attempts waited for its roll to open, which let more liars in.

**Cause.** The leader had taken that upload, and still held its packs in memory, so its check of the inputs passed. A real gateway encloses such slices in its orders, or serves them. The simulator has no gateway, and its workers read only the bucket.

We first blamed [a spare](spare-hides-a-lost-slice.md). That fix left the seed's trace as it was.

**Fix.** A simulated worker whose read of the bucket fails gets what its coordinator holds in memory. The service is unchanged, and so are the simulator's faults, limits and checks. The seed's last request is now at 31 s.

An independent check of this change found that a real gateway [did not always do so](gateway-prefers-a-damaged-file.md). It does now.

**Cost.** Damage fails slightly fewer jobs: 44 for 51, in seeds 0 to 499.

**Test.** `so_does_one_whose_destroyed_pack_is_still_in_the_leaders_memory`, among the simulator's seeds.
