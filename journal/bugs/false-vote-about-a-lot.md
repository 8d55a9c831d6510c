# A false vote about a lot convicted no judge

**How it showed.** Three judges could sign any other digest as the reply to an honest worker's claim. The contract took that as an accusation, and no bundle fitted their votes.

**Found by.** [An independent review](../reviews/garage-lots-and-lending.md#medium), by reading.

**Cause.** A claim names a lot and an answer. Its bundle used that one answer both to open the claim and as the signed reply, so it could express no other reply.

**Fix.** A claim is now a request with one true reply, like any other: the answer's digest if it is a witness, and zero if not. A bundle may carry the signed digest beside the answer. The contract, the votes and earlier bundles are unchanged.

**Tests.** `a_vote_about_a_lot_convicts_its_judge_unless_it_is_true` tries three votes on a true lot and on a false one.

**Cost.** None. As with any vote, the accuser needs the request and its inputs, and the contract holds no stake of a judge.
