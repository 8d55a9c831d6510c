# `up` with another number of coordinators started an empty service

**How it showed.** `up --dir d` published a batch. `up --dir d --coordinators 3` then had the same tokens and no batch, and published another statement under that number.

**Found by.** An independent tester of the operator's commands.

**Cause.** One coordinator uses the embedded stores, and several use etcd and S3. `up` chose by the number alone.

**Fix.** It refuses a folder that has stores of the other kind.

**Test.** `up_does_not_start_empty_stores_beside_those_that_its_folder_has` in `crates/service/cli/tests/operator/files.rs`.
