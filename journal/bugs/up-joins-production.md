# `up` and `demo` led on production's stores

**How it showed.** Run in a shell that had production's `SHARDPROOF_ETCD` and `SHARDPROOF_S3`, the toy cluster won an election, and published a proof from its insecure setup for good.

**Found by.** An independent review of 5b42e6e.

**Cause.** Child processes inherited the environment.

**Fix.** Children get none of the variables of Shardproof, etcd, Garage or AWS, except those for logs and the kernel. What they need is set for each.

**Test.** `up_keeps_to_its_own_folder_whatever_the_shell_has_set` in `crates/service/cli/tests/operator/files.rs`.
