# Forwarding used up a coordinator's ports

**Found by** an independent test of cells.

**How it showed.** One tenant sent 30,000 small reads within a minute to a coordinator that did not lead its cell. Other tenants' forwarded calls then failed, and the healthy leader stepped down.

**Cause.** Each forwarded call opened a connection, whose port stayed in `TIME_WAIT` for 60 s. Linux has 28,232 ports, and reuses them early only on loopback, which hid this from our tests. The probe of the leader then failed too, and the standby objected.

**Fix.**

- Each caller has a pool of kept connections, and so has the probe. A caller's `Connection: close` is not passed on.
- A caller can still end a connection by hanging up. So each gets 1,024 new ones at once, and then 100 a second.
- A standby's own lack of ports or descriptors is no objection.

One pool for all callers would be simpler, but the leader counts a connection against one caller, and closes it when that token is revoked.

**Cost.** A caller that breaks off over 100 forwarded calls a second gets `unavailable`. Four such tenants together could still use up the ports, though they could force no election.

**Tests.** `forwarded_calls_do_not_take_a_port_each` in `cli/tests/api/cut_off.rs`, and the one in `http/pools.rs`.
The case that first showed it serves plain HTTP on 10.99.0.1, so it now runs with [`--allow-plain-http`](plain-http-by-default.md).

The script that first showed this serves plain HTTP beyond loopback. Its copy passes `--allow-plain-http`, which [that now needs](plain-http-by-default.md).
