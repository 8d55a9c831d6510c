# A batch could be replaced under a published span

**Found by.** An independent test of intake.

**How it showed.** With `--only`, a cancel within 100 ms of the span's proof succeeded, in 17 of 18 spans. The batch could then be skipped, or be published with another statement. The cancel could also come just before the proof.

**Cause.** A span and its batches were brought into line only at the next tick.

**Fix.** In [the state machine](../spans-as-a-state-machine.md), the step that ends a span or a batch also does all that follows. A new leader finishes that step before it takes a call.

**Cost.** None.

**Tests.** `both_laws_hold_in_every_order`.
