# One lie could cost a key its stake in two contracts

**Found by.** An independent review of the market, by hand.

**How it showed.** A key was staked in two contracts with the same judges. The votes of the first accusation were accepted by the second contract too.

**Cause.** A vote is a plain reply, which names no contract. The manual only advised a fresh key.

**Fix.** `stake deposit` notes in the worker's folder where the key is staked, and refuses another contract. Only that key can consent to a stake, so nobody else can bring the case about.

That missed a copy of the key in another folder, and a key that an earlier version had staked. So the contract now also checks each judge's *warrant*: a signature over the chain, the contract, the worker and the true answer.
A judge adds it when it sends a vote, so the votes in its folder stay as they are. The plain reply stays in the accusation, since it is what convicts a judge of a false vote.

**Cost.** One small file. An accusation by three judges takes 127,000 gas, and took 119,000. A deployed contract still takes votes without warrants, and has only the guard of `stake deposit`.

**Tests.** `a_key_is_not_staked_in_a_second_contract_where_the_same_votes_would_count` and `a_vote_counts_only_against_its_worker_in_its_contract_on_its_chain`.
