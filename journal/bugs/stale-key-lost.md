# A registration was told that a key was lost, just after it was mended

**How it showed.** One case in 331 of `no_damage_to_etcd_or_s3_breaks_a_promise` ended as `NotMended`: registering again was refused with "the service has lost" the key that it had just made.

**Found by.** An independent review of 5b42e6e, which ran the test suite on a busy machine.

**Cause.** The registrar read the refusal, and then asked whether the key was lost, to see if that was its reason. If the mending ended in between, the answer was no, and the old refusal was passed on.

**Fix.** It asks only whether the circuit is on record, which cannot change back.

**Test.** `nobody_is_told_that_a_cut_key_is_lost_once_it_is_mended`, in `api/damaged_blobs.rs`. Without the fix it meets the race in most runs, and not in all.
