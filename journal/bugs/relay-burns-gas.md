# The relay paid for failing transactions without end

**How it showed.** With a node whose estimates were a fifth too low, it paid for 48 failures in 30 s, and logged nothing.

**Found by.** An independent review of 5b42e6e.

**Cause.** A mined failure moves the nonce, and a new nonce was taken as leave to send at once. No receipt was read.

**Fix.** If its nonce is used and its batch is missing, the relay reads the receipt, warns, and pauses. The pause doubles with each failure in a row, and the margin of gas grows.

**Test.** `a_post_that_fails_is_named_and_the_next_waits_and_has_more_gas` in `crates/service/cli/tests/relay/`.
