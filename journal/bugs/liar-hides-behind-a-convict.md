# A liar hid behind a throwaway key

**How it showed.** One key told the first lie of a failed proof in every job, and was never named.

**Found by.** An independent review of 5b42e6e. [An earlier review](../reviews/README.md) had found part of it.

**Cause.** A convict among a chunk's signers explained its failure. The audit kept one line for each worker and request, so a true answer in the next attempt erased the lie. It also looked only at the first barrier where two attempts differed, and within the tenant's allowance.

**Fix.** The audit gathers every answer to each request, over all attempts, and replays those that still differ without the convicts'. Each such replay convicts a new key, so it needs no allowance. Blame's second looks go only to chunks that failed a check.

An independent review then showed the liar being paid if the job ended before its request was asked again. That, and a second lie that is never asked again, needed [a further fix](second-liar-goes-free.md).

**Tests.** `a_liar_that_hides_behind_a_convict_and_then_tells_the_truth_is_convicted` in the coordinator's `audits.rs`.
