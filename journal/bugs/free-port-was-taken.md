# A port that had just been found free was taken

**How it showed.** `no_damage_to_etcd_or_s3_breaks_a_promise` failed once in CI, before its case began: it "waited in vain for etcd's start". Something had taken a connection on etcd's port, and no etcd answered there for a minute. The log was not kept.

**Found by.** CI.

**Cause.** `free_port` tried a port by listening on it. A child that another thread is starting holds a copy of every socket until its `exec`, so that listener could live on. It then takes connections, and the server that was given the port dies with "address in use".
With four threads starting children, 0.2% of 75,000 ports were still listening after `free_port` had returned, for up to 17 ms. `up` and `demo` choose their ports in the same way.

That fits the failure, but is not proved to be its cause: 6,580 starts of etcd on a busy machine did not repeat it. The only other explanation that we found is a first request that etcd never answered, since the test's requests had no time limit.

**Fix.** The trial binds and does not listen, and a copy of such a socket is in nobody's way. While it waits for etcd's start, the test repeats a request that has had no answer for 15 s, within the same minute as before. If it fails, it prints the end of etcd's log.

**Test.** `a_child_that_is_starting_does_not_keep_a_port_that_was_found_free` in `crates/service/local/src/process.rs`.
