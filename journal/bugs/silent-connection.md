# The client waited for ever on one silent connection

**How it showed.** A proxy kept one connection open and passed nothing. `submit`, `proof --wait` and the relay hung, since `/readyz` went on answering over other connections.

**Found by.** An independent review of 5b42e6e.

**Cause.** A call was given up only when a probe failed.

**Fix.** A try ends when no byte has moved for 45 s, and the next gets twice as long. A slow upload or download is never ended. The service may work for minutes on a write, or on checking a circuit, so the first five such overruns do not use up patience. Python and TypeScript had a timeout already. An independent review found that behind a proxy with HTTP/2 every try shared the silent connection, so the client and the relay speak HTTP/1.1.

**Test.** `crates/service/cli/tests/clients/faults.rs`, for all three clients, and `neither_the_node_nor_the_service_is_offered_http_2` in `relay/bad_nodes.rs`.

**Cost.** A call on which the service is silent for over 45 s is sent again.
