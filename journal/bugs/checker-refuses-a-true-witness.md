# `Circuit::first_failure` refused a true witness

**How it showed.** A variable beyond the witness that one gate squared and another defined was given a wrong value.

**Found by.** An independent review of 5b42e6e.

**Cause.** The checker took a gate's slope from its values at 0 and 1, so `x² − 4` passed for linear.

**Fix.** It evaluates the gates on lines, and uses only one that is linear in the unknown and depends on no other.

**Test.** `crates/snark/circuit/tests/defined.rs`.
