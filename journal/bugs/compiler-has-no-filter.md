# The calculators' compiler had no filter

**Found by** a reading of [the cage's entry](../caged-calculators.md).

**How it showed.** The child that compiles a tenant's WebAssembly had no seccomp filter. A bug in the compiler would have opened the worker's or coordinator's keys to that tenant.

**Cause.** The cage's filter covers one thread and lets none start, and the compiler has several.

**Fix.** The child starts its threads, and each takes that filter before the file is read. We know of no cost.

A second reading found that this child still got its parent's environment, which may hold the stores' secrets. What it prints reaches the tenant, as the reason for a refusal. It now gets no environment, and dies with its parent, as the cage does.

**Other systems than Linux** have no filter, so a worker there now takes no lots. Others calculate them.
A coordinator there still runs calculators behind Wasmtime alone, since refusing them would break `up` on a laptop. Releases are only for Linux, and we have built on nothing else.

**Tests.** `cli/tests/operator/compiler.rs`, and `the_compiler_gets_nothing_of_the_leaders_environment` in `cli/tests/api/inputs.rs`.
