# The checker took an old order to a convict for a new one

**Found by.** The check of promises, with seed 70087. It reported P40 once, for span 66 of one tenant.

**What happened,** in seconds past 16:53, by the leader's log, the rogue's log and the record:

| when | what |
|---|---|
| 5.73 | Span 65 is published, so the upload of span 66 may open. |
| 5.87 to 5.97 | All workers are paused. |
| 6.02, 6.05 | The leader convicts the rogue, and closes its session. |
| 6.11 | The market reads the verdict. |
| 6.90 | A list does not show span 66. |
| 7.02 | Span 66 is acknowledged. |
| 8.06 | The rogue has woken, and reads an order for that span's wires. |
| 8.21 | Its next session is refused. |

It had no session after 6.05, so the order was sent before the verdict was read. The service kept the promise.

**Cause.** The checker took a span that no list shows for one that does not exist. But its wires are asked for while its upload is open, as a batch's are.

**Fix.** A span's absence no longer dates an order for its wires, but only while that worker stays paused from before its ban. The absence of the span before it now dates every order, since no span is planned before the last has ended.
P46, P97 and P104 share that code. The service is unchanged.

The plain way is to use only the span before. That would miss every order for the next span, whatever its step, and to a worker that is awake.

**What it gives up.** A wrong order for the next span's wires, to a worker that is paused across its ban, which no record can tell from this one. A partition is still no excuse, so one could raise the same false alarm.

**Test.** `scripts/check-promises test` has this order, which fails without the fix, and six like it that must be reported. The record now keeps every promise, with the same 91 cases of P40.
