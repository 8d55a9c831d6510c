# The relay waited for ever at a batch that no transaction can hold

**How it showed.** A batch of 64 witnesses with 256 public inputs each needed 26 million gas. The relay said so again and again, and posted no later batch.

**Found by.** An independent review of the clients.

**Cause.** It took Ethereum's limit of 2^24 gas for a transaction as something that might pass, like a block's limit.

**Fix.** That is now a batch which the contract will never take: the relay says why and how to go on, and exits with 1. If the node gives no estimate, the price of the batch's bytes decides.
An independent review of that found a batch with cheap bytes, and a node that estimates only up to 2^24. So a batch of over 128 KiB, which most nodes refuse anyway, also ends the relay if its estimate runs out of gas.
An independent test of the relay then found a short batch whose circuit has 1,000 gates. So the same holds for one whose key puts it near or over the limit.

**Test.** `a_batch_that_no_transaction_can_hold_is_explained` and the next in `crates/service/cli/tests/relay/main.rs`, and `a_short_batch_of_too_much_gas_…`.
