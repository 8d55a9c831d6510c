# A paid claim stood again once old files were dropped

**Found by.** An independent test of pay across restores.

**How it showed.** The market paid for a lost run, and later kept only its files since the oldest backup. The worker's next claim was owed in full.

**Cause.** The market had to hold the receipts from the run's start to the `closed` note. Just after a restore there are none, so any files passed.

**Fix.** The files must join the end that the note names. They must also reach back before the restore: they have receipt 0, or one of a history in which the run was not closed. The oldest files go first, so whatever paid for the run is then among them. A `closed` note names its history for this.

**Options.** A new field for the history would be plainer, but a worker of the last version drops unknown fields as it stores a note, which breaks the signature.

**Cost.** A run that vanished without a restore is paid by hand, if the market has dropped files.

**Tests.** `protocol/tests/paid_once.rs`, and `a_run_is_lost_only_if_…` in `claim.rs`.
