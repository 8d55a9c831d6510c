# An honest judge's objection could free a liar who was leaving

**Found by.** An independent review of the market, by reading.

**How it showed.** A liar was accused an hour before its stake was free. A judge that had yet to replay the bundle objected, and the liar withdrew.

**Cause.** An objection lifts the hold on a stake, and the unbonding ran on meanwhile.

**Fix.** An accusation starts the unbonding again. A worker can be accused only once.

**Cost.** A framed worker who was leaving waits up to one more unbonding. Contracts that are deployed keep the old rule.

**Tests.** `a_judge_that_needs_a_day_for_the_bundle_does_not_free_a_liar_who_is_leaving`.
