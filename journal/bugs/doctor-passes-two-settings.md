# `doctor` passed two settings on which a coordinator exits

**How it showed.** It exited with 0 for an `--api-ca` that was missing, and on S3 for a `--dir` that could not be made.

**Found by.** An independent tester of the operator's commands.

**Cause.** It looked at neither.

**Fix.** It loads the authority as a coordinator does, and tries a write in the folder.

**Test.** `it_passes_beside_a_running_service_and_leaves_nothing` in `crates/service/cli/tests/api/doctor.rs`.
