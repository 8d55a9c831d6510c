# After a lost bucket, a rollup's relay of spans stops

**Found by.** An independent test of the clients and connectors.

**How it showed.** A restore gave up some batches or spans, and the tenant sent them again as it was told. The relay exited, or repeated its advice for good, in three cases:

1. The replacement of a lost span shared a span with a new batch.
2. The rollup had the lost span, and the tenant only wanted a proof back.
3. The lost batches were in no span yet, so the feed of spans showed no loss.

The service also called a lost span a batch. Only that is fixed.

**Cause.** [The relay's way past a loss](lost-bucket-stops-the-relay.md) needs one whole proof for each lost one. But the service has lost the statements, so it cannot keep a replacement apart from new batches. And the rollup has only a hash of the lost span.

**Tried and undone.** Where the relay would stop, it looked for a loss, and then went by the contract's root. It posted the first span that starts there, or else a batch with its own proof. All three cases then passed on real processes. But an independent test of that change found four new bugs:

| trigger | what the relay did |
|---|---|
| A root recurs | It posted settled batches a second time. |
| `--from` has passed over a wrong batch | It posted that batch once the root fitted, so the rollup forked for good. |
| Replacements come while it runs | It left out the spans that had survived, in silence. |
| A wrong batch has an old witness | It took that for a loss, and did not exit. |

Tighter bounds might cure those four, but not the flaw behind the second. A root does not tell a batch that waits for a replacement from one that its tenant has abandoned. A wrong post is final, and a relay that stops can be started again with `--from` and `--at`.

**Left to try.** The service could make spans of one batch for a while after such a restore, and the relay could take several for one lost span. That helps only the first case. The third needs the feed of spans to show the loss, which changes the API.

**The remedy is a rewind.** The tenant rewinds to the first lost batch, and sends them all again under their own numbers. Nothing is then a repeat or out of order, so the relay needs no new rule. The batches that survived take their old proofs.
A rewind could not pass a span that was given up, since nothing says which batches that had. It now looks at the span before: if that ends just before the rewind, the lost ones lie wholly after it.

A study proposed that a submission declare `repeats: N`, and that the relay fill a loss by number. That too needs the tenant to act differently. It would add a field to every way of submitting, to jobs and to the feed, and a second way past a loss to the relay. So we did not build it.
A tenant that sends lost batches under new numbers still stops its relay, and can then rewind.

**Tests.** `a_rewind_to_the_first_lost_batch_…` and the two after it show that remedy. Three in `relay/stalls/lost_spans.rs` are expected to fail. `a_lost_span_is_replaced_by_one_that_has_just_its_batches` shows the remedy that works.

## A shortened start whose numbers differ

The same test started a relay with `--from 5 --at 4`. A restore then lost span 4, and the relay waited for good. A rollup's relay read all spans only if the two numbers were equal.
It now watches the span before `--from`, as a registry's does. If `--from` passed over a wrong span that survives, the relay exits there, and names the new numbers.

**Test.** `so_does_a_running_relay_whose_two_numbers_differ`.
