# A certificate that nobody could accept replaced a valid one

**Found by** an independent test of the operator's tools.

**How it showed.** No worker could join after an expired certificate was copied back, or after `certify --hosts "localhost, 127.0.0.1"`.

**Cause.** Reloading checked only that the key fitted. `certify` took any text for a name, a leading space too.

**Fix.** A certificate replaces another only within its dates, and a refused file is tried again each second. `certify` and `configure` trim each host, and refuse one with a scheme or a port. This costs nothing.

**What is left.** The coordinator does not know whom workers trust, so it takes a certificate of any authority.

**Test.** `no_certificate_that_nobody_can_accept_replaces_a_valid_one` in `cli/tests/operator/credentials.rs`.
