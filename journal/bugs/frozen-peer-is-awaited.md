# A frozen store or leader was awaited for minutes

**Found by.** An independent review, by reading.

**How it showed.** A large write to a frozen bucket failed only after one to five minutes. Python and TypeScript waited a minute for a frozen leader, though another had taken over.

**Cause.** Both can honestly take that long, and nothing told the two cases apart.

**Fix.** A probe runs beside the call, as in the Rust client. A write is given up after about 23 s, if none of its bytes has moved and no node answers a probe.
A client with several addresses ends a call once its coordinator has ignored a probe for 10 s. It does not ask who leads, since any coordinator may forward for another cell.
At first that also cut every try of a large call on a narrow link, whose probes queued behind its own bytes. An independent test found that. So a call is cut only once at each coordinator.

**Cost.** Such a call loses 12 s. A slow call is probed every 2 s, which takes a thread in Python. If only the write's own connection is frozen, it waits as before.

**Tests.** `a_large_write_is_given_up_once_a_probe_beside_it_gets_no_answer`, and `check_freezing` in `clients/faults.rs`.
