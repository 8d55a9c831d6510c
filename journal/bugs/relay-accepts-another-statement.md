# The relay called a batch accepted that was not on the chain

**How it showed.** A stranger posted an old proof again, or another statement with the same roots. The relay printed `accepted` for the service's batch, or stopped. `--until` succeeded with nothing compared.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** The relay compared only the last root, and anybody could post.

**Fix.** The contract keeps the hash of each batch's public inputs, and the relay compares every batch with it. Only accounts that the deployer allows can post.

**Test.** `another_statement_with_the_same_roots_is_not_called_accepted` and `an_account_that_is_not_allowed_cannot_post_and_is_told_so` in `crates/service/cli/tests/relay/`.

**Cost.** About 25,000 gas a batch, and one more call to the node. A rollup contract needs `statementOf`: keep the earlier relay for one that lacks it.
