# `keygen` replaced a folder of keys

**How it showed.** With an `--out` that had another circuit's keys, those were gone. So was any file there that was called `circuit` or `setup`.

**Found by.** An independent review.

**Cause.** It renamed its three files over whatever was there.

**Fix.** It refuses a folder with another verifying key, or with no key and another `circuit` or `setup`. Beside the same key it writes the other two again, which mends them. The check and the
renaming hold a lock on the folder, and the files are synced.

**Test.** `keygen_mends_its_own_keys_and_replaces_no_others` in `crates/service/cli/tests/operator/files.rs`.

**Cost.** To make other keys in a folder, remove the old ones first. The refusal comes only once the keys are made.
