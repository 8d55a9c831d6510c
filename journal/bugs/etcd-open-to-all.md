# etcd listened everywhere, with no credential

**How it showed.** Members that were given only a private address let a stranger at the machine's public one delete every record.

**Found by.** An independent review of 5b42e6e.

**Cause.** `etcd-member` listened on 0.0.0.0 for any host but loopback, and the shipped settings had no TLS.

**Fix.** It listens on its own address alone, and beyond loopback refuses to start without TLS unless `SHARDPROOF_ETCD_PLAIN=1`. The systemd files name certificates. The Helm chart, which runs no etcd, passes them on for `https://` addresses. Compose uses the embedded stores.

**Test.** `etcd_listens_only_where_it_is_told_and_beyond_loopback_only_with_tls` in `crates/service/lab/tests/stores/security.rs`.

**Cost.** A cluster that runs without TLS must set the variable before it is upgraded.
