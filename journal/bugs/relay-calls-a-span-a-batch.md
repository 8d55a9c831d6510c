# The relay called a span a batch

**Found by.** An independent test of the relay.

**How it showed.** With `--spans`, the relay said "the contract will never take batch 2" of span 2. Its remedy was `--from N` for "a later batch N", though `--from` then counts spans.

**Cause.** Only the line for an accepted proof asked which series is posted.

**Fix.** So does each message that gives one of the service's numbers. The JSON output is unchanged, and there is no cost.

**Test.** `a_refusal_and_its_remedy_give_the_numbers_of_spans_as_such`.
