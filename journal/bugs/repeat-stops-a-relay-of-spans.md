# A repeated statement stopped a relay of spans

**Found by.** An independent test of the relay.

**How it showed.** A tenant submitted an earlier statement again, as the manual advises for a lost proof. `relay --spans --rollup` exited with 1.

**Cause.** The relay passed over repeats by the hash of the whole statement, and a span of that one batch equals no earlier span.

**Fix.** It keeps the hash of each witness of a span. A span that only repeats is passed over. If new batches follow the repeats in one span, they are posted by their own proofs, like [the rest of a recut span](restore-recuts-spans.md).

**Cost.** A hash in the relay's memory for each witness. The second case needs batches to have proofs of their own.

**Tests.** `a_repeated_batch_is_passed_over_as_a_span_of_its_own` and `only_the_new_witnesses_of_a_span_that_begins_with_repeats_are_queued`.
