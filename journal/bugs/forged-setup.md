# A setup with a trapdoor passed for the Hermez ceremony

**How it showed.** A doctored setup file kept Hermez's `τ·H`. Honest proofs verified under its keys, and so did a proof that 2^4096 = 7. Giving the service the true file retired nothing.

**Found by.** An independent review of 5b42e6e.

**Cause.** Points were checked only when a `.ptau` file was imported. Key generation believed a setup file, and keys were matched to setups by one point.

**Fix.** `cut_keys` checks every point that a key depends on, under both schemes, with the check that the ceremony and the import had. Opening powers of tau checks the points in G2, so a coordinator does not start on the trapdoor.
A key is retired unless its whole opening key, and the digest of each chunk's basis, are those of the present file.

An independent review then made a PST file with the true last secret and others of its own. It is a sound setup, and had the true one's id. The id that is shown now covers every secret of a key.

**Test.** `no_key_is_made_from_a_setup_with_a_planted_point` and `powers_of_tau_with_a_trapdoor_do_not_open` in `crates/snark/prover/tests/suite/keys.rs`; `the_true_setup_retires_keys_that_were_made_from_a_doctored_one` in `crates/service/cli/tests/api/setups.rs`.

**Cost.** Key generation does two more MSMs of the circuit's size, with scalars of 128 bits. Each coordinator reads the bases of a size of circuit and chunk once, when it first meets them. Setups from a seed are not checked.

Two more parts were [fixed later](forged-key-is-named.md).
