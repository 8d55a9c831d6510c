# Some verifiers cannot be deployed under `viaIR`

**Found by.** An independent test of circuits and contracts.

**How it showed.** With `keygen --witnesses 8`, the verifiers for `six` and `bits` did not compile, and that for `quintic` had 25,009 bytes. Without `viaIR` it has 14,072.

**Cause.** solc inlines `fractions` into `summand`, and runs out of stack. We have not found where the other 11,000 bytes come from.

**Options.** A recursive call that never happens keeps `fractions` apart, and then both compile, to about 22,500 bytes. Hiding the modulus from the optimizer took `quintic` only to 24,784, which is still over the limit of 24,576. Splitting verifiers sooner would cost every user gas. None of these was kept.

**Still open.** All of it. Compile verifiers without `viaIR`.

**Tests.** `tests/known_issues/bug_verifier_via_ir.py` is expected to fail.
