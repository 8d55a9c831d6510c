# `doctor` passed a damaged setup

**How it showed.** With one bit of the setup flipped, `doctor` passed, and the service then refused a sound circuit.

**Found by.** An independent review of 5b42e6e.

**Cause.** It read only the file's index.

**Fix.** It reads every block, and checks the points as key generation does.

**Test.** `a_flipped_bit_in_the_setup_is_found` in `crates/service/cli/tests/api/doctor.rs`.

**Cost.** `doctor` takes as long as reading the setup, and two MSMs of its size.
