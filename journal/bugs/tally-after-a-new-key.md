# After the key for receipts changed, `tally --paid` never passed again

**How it showed.** A coordinator was restored without its key, and made a new one. `tally` refused the paid receipts with one signer, and the new ones with the other, so nothing guarded against paying twice.

**Found by.** An independent review of 5b42e6e.

**Cause.** `tally`, `claim` and `earnings` took one signer.

**Fix.** They take several.

**Test.** `a_tally_goes_on_across_a_change_of_key_and_empty_files_hide_no_gap` in `crates/service/cli/tests/operator/earnings.rs`.
