# Tokens and witnesses travelled in the clear by default

**Found by** a reading of SECURITY.md.

**How it showed.** A coordinator with `--api 0.0.0.0:7400` and no `--api-tls` served plain HTTP, and said nothing.

**Cause.** Only the manual tied TLS to the address.

**Fix.** Beyond loopback, a coordinator starts only with `--api-tls` or `--allow-plain-http`, and `doctor` checks the same. Turning TLS on by itself would break proxies and clients with no clear message.
The market's own port is unchanged, as it carries no token or witness.

**Cost.** A deployment behind a proxy needs the new option. The Compose file and the benchmark's script have it.

**Test.** `plain_http_beyond_loopback_must_be_asked_for` in `cli/tests/operator/credentials.rs`.
