# One request that S3 never answered held a tenant for 17 s

**Found by.** A stress test behind a proxy that lets one request in 1,000 hang.

**Cause.** With one endpoint, as a hosted S3 has, a request was not sent again while it was open, and was given up after 15 s. A listing was not repeated with several endpoints either. We had chosen that: repeats had [filled a slow link](slow-link-fails-transfers.md), and one had [landed after a delete](slow-write-sent-twice.md). So the fix must not bring those two back.

**Measured** on one Garage behind a hosted bucket's delays, with 12 uneven tenants and 5 small batches a second for 100 s. One run each, on a busy machine.

| seconds to the proof | median | 99% | slowest |
|---|---|---|---|
| no request hangs | 0.7 | 1.0 | 1.0 |
| one in 1,000 hangs | 0.8 | 13.6 | 16.7 |
| the same, fixed | 0.8 | 1.4 | 2.2 |

**Fix.** A request whose answer has not begun after a second, and four times the usual time, is sent once more on a new connection. This is done in our HTTP client, under the S3 library, so one piece of code covers every verb. There an attempt also borrows nothing, and can outlive its caller.

## The attempt that loses must undo nothing

It may only be slow, and closing its connection does not call it back.

| option | why not, or why |
|---|---|
| Repeat only reads | A pack's or a mark's PUT holds a tenant just as a LIST does. |
| Repeat only in folders where a late write is harmless | We listed them. The folders on a job's path also hold a backup's request and a statement's record, which are not. Every new kind of blob would have to be judged. |
| Conditional writes | We need none of a store so far, and they do not order a PUT after a DELETE. |
| **Hear the loser out, and hold back other changes of its keys until then** | Chosen. The caller goes on at once. Only a later delete of that blob, or a write of other bytes, waits. |

The loser gets as long as the request had before, which is 15 s for a small one. So a process orders its own changes just as well as it did. One that lands later still, or after its process has gone, was always possible, and the marks, the collector and the insured keys allow for it.

## A long write may only be draining

The sockets' buffers take megabytes at once, so a write on a slow link looks just like one that hangs. A speed that is learnt from earlier writes fails when the link slows down. So a write of over 256 KiB is repeated only once another as long, which began after it, has been answered. Under load that comes within a second or so.

## An overloaded store must not get twice the load

Twenty requests that needed no repeat earn one, and at most ten are saved up. A store that is slow for everybody gets a twentieth more.

## Left

- A long write that hangs on a quiet service still waits a minute, since nothing overtakes it.
- An answer that begins and then stops is given up after 15 s, as before.
- With several endpoints a write is repeated at another, as before, and its loser is not heard out. Every delete would otherwise wait for a frozen node.

**Tests.** `a_request_of_any_kind_that_is_lost_is_sent_again` and `the_attempt_that_was_only_slow_undoes_no_later_change`, in the lab's `stores/transfers.rs`, and three in `blobs/repeating.rs` on a paused clock. The second replaces `a_slow_write_is_sent_once`, and checks the harm that it stood for. `a_tenants_calls_read_only_so_much_at_once` counted repeats as reads, so its proxy now begins each answer and never ends it.
