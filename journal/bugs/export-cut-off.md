# An export that broke off passed for whole

**How it showed.** Behind a proxy that speaks HTTP/1.0, `receipts --csv` gave 40 of 60 receipts and exited with 0.

**Found by.** An independent review of 5b42e6e.

**Cause.** HTTP/1.0 has no chunks, so a broken connection looks like the end.

**Fix.** For such a caller the feed is read once to measure it, and then sent with that length.

An independent review of the clients broke that with a standby, which forwarded the call in HTTP/1.1 and so got no length to pass on. It now forwards in its caller's version.

**Test.** `an_export_over_http_1_0_says_how_long_it_is` and `so_does_one_that_a_standby_forwards` in `crates/service/cli/tests/api/following.rs`.

**Cost.** Over HTTP/1.0 an export reads the feed twice, and starts only after the first pass.
