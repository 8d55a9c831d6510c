# Lots could go unpaid, and nothing slowed their tenant

**How it showed.** With `span --only`, or as a twin, a batch had its witnesses calculated by workers who were never paid. A tenant who cancelled a batch could repeat its call for ever, and the fleet calculated it each time.

**Found by.** An independent review, by reading.

**Cause.** Lots counted as paid once the upload had all its slices. But only a run of that very job pays, and these jobs got none.

**Fix.** Lots are offered only if the upload would get a run at once. Otherwise the leader calculates. They count as paid when the ledger starts that run. If it starts none after all, the tenant has a miss with the whole fleet.

**Tests.** `lots_are_asked_for_only_if_a_run_would_pay_…` in the coordinator's `tests/core/ledger.rs`.

**Cost.** The leader calculates all batches of `span --only`. A batch that loses its run while its lots are out left them unpaid, until they got [receipts of their own](../lots-pay.md).
