# Clients gave up although the leader was sound

**How it showed.** With two addresses of one leader, the Rust client dropped every call of over 200 ms. Python and TypeScript never got past a standby with old tokens. Python's `register` gave up at its first lost answer, and its threads skipped the leader.

**Found by.** An independent review of 5b42e6e.

**Cause.** Any other address that led was taken for a new leader. A refusal of the token or the certificate was final from whomever it came. Patience ran from the first refusal of a whole registration, and each failing thread moved on by one.

**Fix.** `/readyz` names the term, and two addresses with one term are one coordinator. Those refusals are final only from the leader, or from every address. Each call of a registration has its own patience, and calls that fail together move on once.

An independent review of the clients found that the Rust client lacked the rule for tokens. It finds the leader first, but during an election it calls the standbys in turn, and took the refusal of one for final.

**Test.** `crates/service/cli/tests/clients/faults.rs`, for all three clients.
