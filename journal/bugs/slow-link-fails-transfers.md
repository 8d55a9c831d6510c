# On a slow link to S3, `register` and `backup` never ended

**How it showed.** On a steady link of 50 or 100 Mbit/s, 274 MB of keys were sent five times over and never stored, and every backup failed with `no answer in 20s`.

**Found by.** An independent review of 5b42e6e.

**Cause.** Each transfer had a deadline, as if it had 10 MB/s to itself. Meanwhile it was sent again to the same endpoint, which made the link slower still.

**Fix.** Our own HTTP client now sits under the S3 library, and counts the bytes that move (`blobs/link.rs`). Each byte earns time (`progress.rs`), so a transfer ends only when it stalls or trickles.
An endpoint has at most one attempt at a time. Other endpoints are tried when one fails, is silent while another is not, or lags. A read that breaks goes on from where it was.
Scaling the deadline by the bytes under way was tried first. It only moves the speed at which everything fails.

**Tests.** `transfers_over_a_slow_link_end_and_are_sent_once`, `a_trickle_is_given_up_or_read_elsewhere` and `a_link_that_cuts_every_long_answer_at_the_same_point_damages_nothing`, in the lab's `stores/transfers.rs`.

**Cost.** With one endpoint, a request that was never answered cost 15 s, until [repeats came back](one-lost-request-holds-a-tenant.md). We cannot see a socket's buffer drain, so a large write waits a minute more, and a second for each megabyte under way, up to five minutes. [A frozen store is found sooner](frozen-peer-is-awaited.md).
