# `keygen` replaced a folder of keys

**How it showed.** With an `--out` that had another circuit's keys, those were gone. So was any file there that was called `circuit` or `setup`.

**Found by.** An independent review.

**Cause.** It renamed its three files over whatever was there.

**Fix.** It refuses a folder in which any of the three has other bytes. The check and the renaming hold a lock on the folder, and the files are synced.

A first version mended the other two files beside an equal verifying key. An independent tester showed that this cut a whole setup down to the circuit's size.

**Test.** `keygen_adds_what_is_missing_and_replaces_nothing` in `crates/service/cli/tests/operator/files.rs`.

**Cost.** To make other keys in a folder, or to mend a damaged file, remove what is there first. The refusal comes only once the keys are made.
