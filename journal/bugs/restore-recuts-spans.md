# A restore cut spans anew, and the relay exited for good

**Found by.** An independent test of the connectors to a chain.

**How it showed.** The rollup had batches 2 and 3 as span 1. After a restore the same batches came again with their successors, and span 1 became 2 to 5. The relay said that another had taken its place.

**Cause.** A span's end depends on timing, and the relay compared whole statements by position.

**Fix.** With `--spans`, a statement of the rollup is ours if it hashes any number of the next witnesses. If that ends inside a span, the relay posts the rest with the batches' own proofs, and then goes on with spans. It still stores nothing.

**Options.** `span` could remember its ends, but it may be killed, and the service's copy is what the restore loses. It could read the chain, which takes new options. `Rollup.sol` could take a span that overlaps its root, but deployed rollups would not.

**Cost.** Up to one span's batches are posted at the gas of single proofs. If a stranger's statement takes a span's place and ends at an unknown root, the relay cannot tell it from a longer span. It warns, and exits only once the service has more witnesses than a post can hold.

**Still open.** With `span --only` those batches have no proofs, and their witnesses are gone. The relay says how many there are, and exits. `docs/relay.md` has the way on.

**Tests.** `relay/recut.rs`. Its second test is expected to fail.
