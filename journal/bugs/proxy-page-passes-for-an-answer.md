# A proxy's own page passed for the service's answer

**How it showed.** A proxy that had lost its coordinator answered with a page of its own. With status 200, `skip`, `cancel` and `retry` returned with success in Python and TypeScript, and nothing had happened.
With 404 or 403, every client gave up although another address led, and the relay exited for good. The Rust client also took a 200 for `/readyz` as a sign that this address led.

**Found by.** An independent review of the clients, by reading. The tests then reproduced it.

**Cause.** The clients told a proxy from the service only by the status and the body, and only for errors of 408, 429 and 5xx.

**Fix.** Every answer of the service has `Shardproof-Version`. One without it now counts as no answer in all three clients, so the call is repeated, at the next address.
The Rust client counts such an address as out of reach, and so has a standby forward its calls. An independent review of the fix found that it still took it for a standby.

**Test.** `check_proxies` and `it_has_a_standby_forward_its_calls_if_the_leaders_proxy_has_lost_it` in `crates/service/cli/tests/clients/faults.rs`, and `a_proxys_own_pages_do_not_stop_the_relay` in `crates/service/cli/tests/relay/bad_nodes.rs`.

**Cost.** A proxy must pass that header on, as the Rust client already needed. A wrong address is reported only when the client's patience ends.
