# A lying size in a ceremony's header overflowed a shift

**Found by** running the ceremony's tests in the dev profile. The full tests are optimized, and there a shift wraps.

**How it showed.** A header that claimed 2^255 rows made `ceremony` panic in a dev build, where it should have refused the file.

**Cause.** The number of blocks was worked out from that claim by a shift, before anything had checked it.

**Fix.** The number saturates, so no file matches it. It costs nothing.

**Test.** `a_start_with_a_secret_or_a_lying_size_is_refused_and_none_can_be_finished`, in the dev profile.
