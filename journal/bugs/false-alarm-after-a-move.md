# A rehearsal's mark raised a false alarm after a move

**Found by.** An independent tester of the fixes.

**How it showed.** A coordinator had served rehearsals at other addresses with the same `--seen-marks`. Both stores were then moved by copying, and it was started once on the new ones while they were still empty. Once they held the copy, it left an alarm there, and nobody led.
Without that early start the move works, and so does a move by `restore --from`.

**Cause.** When it refused empty stores, `SeenMarks::admit_empty` noted a mark for their address, so that [a deployment founded there](newcomer-founds-over-lost-stores.md) would not pass for its own. It took the first that it knew, in the order of the addresses' hashes.
After one rehearsal that was the rehearsal's mark half the time, and production's past did not hold it.

**Fix.** That mark is now noted under the receipt key, and not under the address. There it counts against a later deployment, and against its own only as any mark from elsewhere does.

**Test.** `a_start_on_the_empty_stores_of_a_move_raises_no_alarm_after_a_rehearsal`, in `crates/service/store/tests/sealed/`.
