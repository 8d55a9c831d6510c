# Any later rewind made the relay forget one that a restore had lost

**How it showed.** A tenant rewound to batch N. Both stores were lost, and a restore from an earlier backup served the withdrawn proofs again. The running relay rightly posted nothing. The tenant then rewound to N + 2, and the relay posted the withdrawn N and N + 1.

**Found by.** [An independent review](../reviews/generations.md).

**Cause.** The relay compared only the generation's number with the highest that it had seen. A number does not say what a rewind withdrew.

**Fix.** It compares each list of generations with the one before. If a rewind has gone, it posts nothing until a new one reaches as low, and it names that batch. The service cannot make this check, since it has lost the rewind's batch.

**Test.** `nor_is_a_proof_posted_that_a_restore_has_brought_back` in `crates/service/cli/tests/relay/rewinds.rs`.
