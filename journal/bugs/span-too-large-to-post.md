# A span could be too large for a transaction

**Found by.** Independent tests of circuits and of the connectors.

**How it showed.** At its default size, `span` made one of 245,344 bytes, and another of 29 million gas. With `--only`, their batches had no other proof.

**Cause.** The command counted only public inputs. Witnesses that lie side by side add to the proof.

**Fix.** The ledger ends a span at 124 KiB of proof and inputs, and at three quarters of a transaction's gas, by the estimate of `contract`.

**Also tried, or left.** The API still takes a longer range that a tenant names itself, since another chain may allow it. The case of 29 million gas now gives spans of twelve, so its last eight batches wait for more. It was run again with `--until 32`.

**Cost.** Such circuits have shorter spans.

**Tests.** `a_span_fits_a_transaction`.
