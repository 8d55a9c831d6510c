# A panic in early proving would have ended every term

**How it showed.** By reading. It needs another bug, which an upload could then meet again and again.

**Found by.** Who first saw it was not recorded. It was a documented limit, which an independent review of 5b42e6e listed as a bug.

**Cause.** Panics are counted on a run's record, and an upload has none.

**Fix.** After a panic in its core, a coordinator proves nothing before it is acknowledged. The job then has a record, and fails as `internal` at its second panic.

**Tests.** `a_panic_in_early_proving_ends_one_term_…` in `panics.rs`.

**Cost.** That coordinator starts jobs a little later until it is restarted.
