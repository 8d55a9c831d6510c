# A restore cut spans anew, and the relay exited for good

**Found by.** An independent test of the connectors to a chain.

**How it showed.** The rollup had batches 2 and 3 as span 1. After a restore the same batches came again with their successors, and span 1 became 2 to 5. The relay said that another had taken its place.

**Cause.** A span's end depends on timing, and the relay compared whole statements by position.

**Fix.** With `--spans`, a statement of the rollup is ours if it hashes any number of the next witnesses. If that ends inside a span, the relay posts the rest with the batches' own proofs, and then goes on with spans. It still stores nothing.

**Options.** `span` could remember its ends, but it may be killed, and the service's copy is what the restore loses. It could read the chain, which takes new options. `Rollup.sol` could take a span that overlaps its root, but deployed rollups would not.

**Cost.** Up to one span's batches are posted at the gas of single proofs. If a stranger's statement takes a span's place and ends at an unknown root, the relay cannot tell it from a longer span. It warns, and exits only once the service has more witnesses than a post can hold.

**Tests.** `relay/recut.rs`.

## With `span --only`

Those batches had no proofs, and their witnesses were gone, so the relay still exited.

| option | verdict |
|---|---|
| The relay tells the service where the rollup ends. | It races with `span`, and may be down. |
| Keep the witnesses of spanned batches, and prove one on demand. | A published batch would get a second result. |
| **After a restore, batches get their own proofs too.** | Chosen. |

A restore that may lose work writes a record `resent/TENANT` for each tenant that has used spans. It covers the next 1,024 batches, since nothing tells how many were lost. A limit in time would pass while the tenant is away.

**Cost.** Those batches are proved twice, unless the tenant ends that early. If more were lost, or the backup is from before the tenant's first `span`, `docs/relay.md` has the way on.
