# A rehearsal's mark raises a false alarm after a move

**Found by.** An independent tester of the fixes.

**How it showed.** A coordinator had served rehearsals at other addresses with the same `--seen-marks`. Both stores were then moved by copying, and it was started once on the new ones while they were still empty. Once they held the copy, it left an alarm there, and nobody led.
Without that early start the move works, and so does a move by `restore --from`.

**Cause.** When it refuses empty stores, `SeenMarks::admit_empty` notes a mark for their address, so that [a deployment founded there](bug-newcomer-founds-over-lost-stores.md) does not pass for its own. It takes the first that it knows, in the order of the addresses' hashes.
After one rehearsal that is the rehearsal's mark half the time, and production's past does not hold it.

**Still open.** No fix has been tried yet. The noted mark could count only against another deployment, or be dropped once its own shows up at that address.

**Test.** `a_start_on_the_empty_stores_of_a_move_raises_no_alarm_after_a_rehearsal`, in `crates/service/store/tests/sealed.rs`. It is expected to fail.
