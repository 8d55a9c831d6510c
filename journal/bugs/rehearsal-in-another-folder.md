# A single coordinator's rehearsal stopped production

**Found by.** An independent tester of the operator's commands.

**How it showed.** A single coordinator had its `--seen-marks` outside its folder, as advised. A rehearsal changed only `--dir`. Back on production's folder, it raised an alarm and refused the stores.

**Cause.** Every embedded bucket had the same, empty address, so the rehearsal's mark replaced production's.

**Fix.** Its address is the path of its folder.

**Test.** `api/both_stores.rs`: `nor_does_a_single_one_that_has_rehearsed_in_another_folder`.
