# After a lost bucket, a rollup's relay of spans stopped

**Found by.** An independent test of the clients and connectors.

**How it showed.** A restore gave up some batches or spans, and the tenant sent them again as it was told. The relay exited, or repeated its advice for good, in three cases:

1. The replacement of a lost span shared a span with a new batch.
2. The rollup had the lost span, and the tenant only wanted a proof back.
3. The lost batches were in no span yet, so the feed of spans showed no loss.

The service also called a lost span a batch.

**Cause.** [The relay's way past a loss](lost-bucket-stops-the-relay.md) needs one whole proof for each lost one. But the service has lost the statements, so it cannot keep a replacement apart from new batches. And the rollup has only a hash of the lost span.

**Fix.** Where the relay would stop, it looks for a loss: a span or a nearby batch that was given up, or a repeat inside a span. With none it exits as before.
With one, it goes by the contract's root. It takes the first span that starts there, or else a batch with its own proof, which a restore gives to the next 1,024. It takes only batches that a published span covers, and no witness that it knows the contract to have. Once spans are in order again, it follows them as usual.

| not chosen | why |
|---|---|
| Spans of one batch for a while after such a restore | That costs gas for every batch, and helps in the first case alone. |
| Count lost witnesses, as it counts lost batches | Nobody knows how many there were. |

**Cost.** For a tenant with such a loss, a batch with a wrong root gives a warning and no exit. And the relay follows another poster's statement, if a span starts where that ends.
Each start reads the proofs of the batches since the first span that does not fit, unless `--from` is past it. Any tenant's relay reads those once before it exits on a refusal.

**Tests.** The three in `relay/stalls/lost_spans.rs`, and `no_witness_is_posted_twice_though_roots_recur`.

## A shortened start whose numbers differ

The same test started a relay with `--from 5 --at 4`. A restore then lost span 4, and the relay waited for good. A rollup's relay read all spans only if the two numbers were equal.
It now watches the span before `--from`, as a registry's does. If `--from` passed over a wrong span that survives, the relay exits there, and names the new numbers.

**Test.** `so_does_a_running_relay_whose_two_numbers_differ`.
