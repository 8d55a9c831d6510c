# The calculators' compiler had no filter

**Found by** a reading of [the cage's entry](../caged-calculators.md).

**How it showed.** The child that compiles a tenant's WebAssembly had no seccomp filter. A bug in the compiler would have opened the worker's or coordinator's keys to that tenant.

**Cause.** The cage's filter covers one thread and lets none start, and the compiler has several.

**Fix.** The child starts its threads, and each takes that filter before the file is read. We know of no cost.

**What is left.** Other systems than Linux still have no filter.

**Test.** `cli/tests/operator/compiler.rs`.
