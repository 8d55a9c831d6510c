# The relay posted behind another poster's batch

**How it showed.** Another allowed account posted a different statement with the same roots. The relay paid to post its next batches behind it. When it stopped, its `--at` was not the contract's `nextBatch`.

**Found by.** An independent review of the clients.

**Cause.** The relay compared statements only once they were confirmed, and posted by the latest block's root. The example contract passed over batches that were in already without comparing them, so a post that lost a race did the same.

**Fix.** The relay compares the unconfirmed batches before each post, and names the latest block's count. `Rollup.sol` takes no new batch if one that it passes over is not the poster's.

An independent review broke that with a reorganization, which put the other batch in and kept the relay's post. While the batch before a post is unconfirmed, the post now has that one's inputs too, for the contract to compare.

**Test.** `nothing_is_posted_behind_another_statement_that_is_not_yet_confirmed` and the next in `crates/service/cli/tests/relay/main.rs`, and `a_backlog_is_taken_whole_or_not_at_all_and_may_overlap_what_is_in` in the conformance crate's `evm/rollup.rs`.

**Cost.** One call to the node for each unconfirmed batch, before a post. A post behind an unconfirmed batch pays for that one's inputs again, and waits for its confirmation if both would exceed 120 KiB.
