# `tally` passed a feed without its first receipts

**How it showed.** `--paid` named only a file with `[]`. A feed that started at receipt 2 passed with no warning.

**Found by.** An independent review of 5b42e6e.

**Cause.** Any `--paid` counted as an anchor.

**Fix.** Paid files that hold no receipt mean that the feed must start at 0.

**Test.** `a_tally_goes_on_across_a_change_of_key_and_empty_files_hide_no_gap` in `crates/service/cli/tests/operator/earnings.rs`.
