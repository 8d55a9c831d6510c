# The relay sometimes posted a batch twice

**How it showed.** A test counted one transaction too many, about once in 18 runs.

**Found by.** An independent review of 5b42e6e, which ran the test suite on a busy machine.

**Cause.** While anvil mines, it answers for the previous block with the next block's nonce. The relay saw a free nonce and a missing batch.

**Fix.** A used nonce with a missing batch now means a pause, as after [a failed post](relay-burns-gas.md). The relay also reads the contract once more just before it sends.

**Test.** `a_used_nonce_beside_the_block_before_gives_no_second_post` in `crates/service/cli/tests/relay/bad_nodes.rs`, with a proxy that mixes the two blocks.

The same mixing of two blocks could make the relay stop for good. So a batch that is counted and has no statement yet means another look, and so does a wrong root that a second reading does not confirm. The next test in that file shows both.
