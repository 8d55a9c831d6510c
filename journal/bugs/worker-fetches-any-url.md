# A worker fetched any URL that a coordinator named

**Found by** a reading of SECURITY.md.

**How it showed.** In a network namespace, a worker whose gateway had a public address called a mock on its private network.

**Cause.** The worker checked what it downloaded, and not where it went for it.

**Fix.** A URL may be no more private than the address at which the coordinator showed its certificate. The order is the internet, private networks, and loopback. Link-local addresses are never called. A name's addresses are checked as it is resolved.
The name of the owner's own proxy is exempt. An independent test found that the first fix refused it.
Refusing all private addresses would have needed an option on every private fleet.

**Cost.** A worker that dials a public address, beside a bucket on its private network, gets its inputs through the leader until it has `--allow-private-store`.

**What is left.** A coordinator that is dialled through a local tunnel counts as local. Behind an HTTP proxy, the proxy resolves the names.

**Tests.** `gateway/reach.rs` in the lab, and the one in the worker's `shell/reach.rs`.
