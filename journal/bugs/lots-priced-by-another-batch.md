# Lots were paid at the price of the batch before

**Found by.** An independent test of lots.

**How it showed.** If the input that the leader drew was wrong, a lot worth 603,642 was paid 939, or one worth 852 was paid 715,217.

**Cause.** Lots went out at the last batch's price, which the drawn witness replaced only if it was true. A leader that died, or a caller that left, before it ended left that price too.

**Fix.** The drawn witness is calculated first, and no lot is offered without its time. One with a wrong statement still has a time. If the calculator fails on it, the leader calculates the earlier inputs itself.

**Options.** Holding back only the record of lots would keep the overlap, and lose their pay with the leader.

**Cost.** A batch with lots takes one witness's time longer, which is what [the first design](../lots-pay.md#the-price) avoided.

**Tests.** `so_they_are_if_the_input_that_is_drawn_has_a_wrong_statement`.
