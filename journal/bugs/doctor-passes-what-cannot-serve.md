# `doctor` passed settings that could not serve

**Found by.** Two independent tests of the operator's tools.

**How it showed.** It exited with 0 for a cell whose etcd did not exist, for a full disk, and for five settings with which no standby could forward a call.

**Cause.** It checked only cells that were founded, wrote only an empty file, and never looked at `--advertise`.

**Fix.** It checks the stores of every cell that `--cells` asks for, and the room that a leader needs. It verifies the certificate against `--advertise` and `--api-ca`, unless another port shows that a proxy is in between.

**Cost.** None.

**Tests.** `it_names_settings_with_which_no_call_is_forwarded_or_no_cell_founded`, in `api/doctor.rs`. The first script looked for the failure on standard output, so its copy reads standard error too.
