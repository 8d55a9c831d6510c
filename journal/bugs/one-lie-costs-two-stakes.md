# One lie could cost a key its stake in two contracts

**Found by.** An independent review of the market, by hand.

**How it showed.** A key was staked in two contracts with the same judges. The votes of the first accusation were accepted by the second contract too.

**Cause.** A vote is a plain reply, which names no contract. The manual only advised a fresh key.

**Fix.** `stake deposit` notes in the worker's folder where the key is staked, and refuses another contract. Only that key can consent to a stake, so nobody else can bring the case about.

**Options.** The contract could check a second signature of each judge, over the chain and its own address. That changes the arguments of `accuse` for every market's code, helps no deployed contract, and costs three more recoveries. An honest judge of the second contract already objects unless it has the bundle.

**Cost.** One small file. A key that an earlier version staked is noted once `stake deposit` is repeated. A copy of the key in another folder is not recognized.

**Tests.** `a_key_is_not_staked_in_a_second_contract_where_the_same_votes_would_count`.
