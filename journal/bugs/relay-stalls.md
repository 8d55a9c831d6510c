# The relay stalled near a block's gas, ended on one 429, and was silent with wrong options

**How it showed.** A backlog within a tenth of a block's gas was never posted. One 429 from a proxy ended the relay. With too high a `--from` it waited in silence.

**Found by.** An independent review of 5b42e6e.

**Cause.** It knew only Ethereum's limit for a transaction, and added a tenth to the estimate. The clients took 408 and 429 for final. Nothing checked the options.

**Fix.** It halves and clamps against the block's limit, refuses an `--at` beyond the contract, and warns of a `--from` beyond the service, which may only be early. All three clients repeat a call that a proxy refuses with 408, 429 or a 5xx.

**Test.** `a_backlog_that_only_just_fits_a_block_is_posted` and `numbers_that_are_too_high_are_named` in `crates/service/cli/tests/relay/`, and `crates/service/cli/tests/clients/faults.rs`.
