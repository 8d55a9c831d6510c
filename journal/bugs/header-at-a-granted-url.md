# One header at a granted URL stopped every tenant

**How it showed.** A tenant stored its pack with `Content-Language: é`. Other tenants' jobs, blame, audits and backups then stopped, even after that tenant had left.

**Found by.** An independent review of 5b42e6e.

**Cause.** Garage keeps the header, and the S3 library refuses a blob that has it. That counted as an outage, so the task was tried for ever. Meanwhile it held the only place for an audit or for a later replay, or a share of the leader's memory.

**Fix.** Headers that are not ASCII are dropped before the library sees them, so the blob is simply read. Any other error that stays with one blob [is damage](blob-errors-never-count-as-damage.md).
An audit or a replay that must be tried again gives up its place (an audit keeps its samples, so that they cannot be drawn again), and tasks and the relay do not wait for such a blob while they hold memory.

**Tests.** `no_header_at_a_granted_url_keeps_a_blob_from_being_read` in the lab's `stores/transfers.rs`; `an_audit_that_waits_for_the_store_holds_up_no_other_tenants` and `one_of_those_that_waits_for_the_store_lets_the_next_go_first` in the coordinator's `core/`.
