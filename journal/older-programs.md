# Which code serves only to let older programs run?

Every release had added a fallback for the one before it, and none had been removed. The rule is now that stored data must open, and programs that follow the documents must work, but older binaries need not run.
The exception is [the rolling upgrade](../docs/operations.md#rolling-upgrade), whose order is the market's commands, the stores, coordinators, workers, and then clients.

We searched for every mention of an earlier version, every `serde(default)`, and every optional field of `gateway.proto`.

## Deleted

| what | whom it served | why it could go |
|---|---|---|
| A session without tokens of marks, if its `Hello` had none | workers of 5b42e6e | They are refused for their protocol's version. |
| Fetching a slice without naming its run, by a search of the session's grants | the same | The same. A grant is now found by its exact name. |
| `cancel`, `retry` and `skip` without `Shardproof-Seen` if that route was refused, in the Rust, Python and TypeScript clients | coordinators of 5b42e6e | Clients are upgraded last. The fallback also dropped the guard against a late try. |
| Defaults for `max_witnesses`, a proof's `witnesses`, an upload's `held` and `mended_records` | coordinators before 5b42e6e | Their stores and their API are refused already. |
| Defaults for six counters of the overview | coordinators of 80150ee | No command that is upgraded before them reads it. |

Those ten fields are now required in the OpenAPI document, and so in the clients' types.

## Kept, because it opens what was stored

| what | stored by |
|---|---|
| `sealed/format6.rs`, `format7.rs`, their heads, and `restore --confirm` | stores and backups of 5b42e6e and 80150ee |
| Records without their last field: receipts' costs, and the signatures in a journal | the same |
| The credit `spare`, evidence of version 2, and requests with earlier tags | receipts and bundles |
| Notes without terms, the worker's earlier record, and a place in the feed with no history | workers' folders |
| Claims without `in_full` or `paid_before` | markets |
| Tokens with only their first part, and `seen-marks` with no signer | workers, clients and coordinators |
| `receipt.key`, and a backup without `receipts.signer` | coordinators' folders, and backups |
| Earlier ids of a circuit, cuts that are too dear now, keys from unchecked setups, and `register --witnesses` finding a key that stacks nothing | registrations, whose contracts may be deployed |
| Disks of etcd that have no name, and Garage's `caught-up` | the stores' machines |

## Kept for another reason

| what | why |
|---|---|
| `backup` of stores in an earlier format leaves them in it | Otherwise the backup before an upgrade would itself be the upgrade, with no way back. |
| Defaults for a verdict's `cell`, a circuit's `slots` and a page's `history` | The market's `shardproof` is upgraded first, and is the tenant's and the relay's binary too. |
| The API takes `cancel`, `retry` and `skip` without `Shardproof-Seen`, and calls without a version | 80150ee's documents allow both, and `curl` needs them. |
| `etcd-member` reads the notice of a waiting member that runs the script of 5b42e6e | If one member fails while another is being upgraded, they must still form a quorum. |
| A missing version counts as 1; marks of format 3 and a database with no stamp are recognized; the relay names a contract without `statementOf` | These let nothing run. They refuse clearly, and keep old stores from passing for empty ones. |
| `scripts/compare`, `scripts/time-inputs` and the check of the promises adapt to an earlier commit | They measure that commit, and are not deployed. |

## Tests

`upgrade.rs` upgrades clusters of 5b42e6e and 80150ee under load, as before. Its one `skip` on the earlier service is now a plain HTTP call.
Each earlier build costs a new machine 25 CPU-minutes, so format 8 got [a packed copy](../tests/stored/README.md) of what 9e9e329 stored instead: 1 MB, and three tests of under 20 s.
A copy ages, so we also ran those with the clock two years back and three ahead. It shows nothing about a rolling upgrade, which `scripts/upgrade-from 9e9e329` does.
