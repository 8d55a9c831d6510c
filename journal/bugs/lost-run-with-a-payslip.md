# A lost run gave no claim if its payslip had come

**Found by.** An independent test of pay across restores.

**How it showed.** A restore lost three receipts that the market had not read. `earnings` counted them, and two gave no claim even with `--all`.

**Cause.** A worker forgot a run at its payslip, so it never asked for a `closed` note.

**Fix.** A leader tells a worker of an earlier history how many receipts are surely kept. That is none if no receipt of that history is left: an independent test showed that a guess hid lost runs. The worker awaits the runs of its later payslips again, and asks about them in the same session. `earnings` lists them as `in_doubt`, and puts them in the plain claim. A payslip is owed once its run is closed.

**Options.** Asking about every paid run after each restore needs no new field, but signs a note for each worker and run.

**Cost.** An optional field in `Mail`. After a restore a worker reads up to 64 MiB of its record, once for each cell.

**Tests.** `a_run_whose_unread_receipt_a_restore_has_lost_is_owed`, and `protocol/tests/paid_once.rs`.
