//! The committed vectors pin the protocol: both provers and the transcript must reproduce them.

use std::fs;

use serde_json::Value;
use shardproof_conformance::{Case, circuits, vectors};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Schedule, log_rows};

#[test]
fn the_reference_prover_gives_the_known_answers() {
    for case in circuits::valid().into_iter().chain(circuits::padded()) {
        assert_eq!(case, vectors::read(&case.name));
    }
}

#[test]
fn the_real_prover_gives_them_at_every_cut() {
    for (name, scheme, (circuit, witnesses)) in circuits::under_each_scheme() {
        for log_chunk in 0..=log_rows(&circuit) {
            let fixture = Fixture::under(scheme, &circuit, &witnesses[0], log_chunk)
                .with_witnesses(&witnesses);
            let (proof, _) = fixture.attempt(Schedule::single(fixture.key.log_chunk), |_, _, _| ());
            let case = Case::new(&name, &fixture.key.verifying, &fixture.public, &proof);
            assert_eq!(case, vectors::read(&name), "chunks of 2^{log_chunk}");
        }
    }
}

#[test]
fn the_transcript_draws_the_known_challenges() {
    for case in vectors::all() {
        let known = fs::read(vectors::folder().join(&case.name).join("challenges.json")).unwrap();
        assert_eq!(vectors::challenges(&case), serde_json::from_slice::<Value>(&known).unwrap());
    }
}

#[test]
fn both_provers_give_the_stacked_ones_at_every_cut() {
    for stacked in circuits::stacked() {
        let (known, (circuit, witnesses)) = (vectors::read(stacked.name), &stacked.batch);
        assert_eq!(stacked.prove(), known);
        // Key generation gives a circuit of one row no second slot.
        for log_chunk in (0..=log_rows(circuit)).filter(|_| circuit.gates() > 1) {
            let cut = Fixture::stacked(circuit, witnesses, stacked.log_slots, log_chunk)
                .with_lanes(stacked.lanes[0], stacked.lanes[1]);
            for schedule in [Schedule::single(log_chunk), cut.few_barriers()] {
                let (proof, _) = cut.attempt(schedule, |_, _, _| ());
                let case = Case::new(stacked.name, &cut.key.verifying, &cut.public, &proof);
                assert!(case == known, "{} in chunks of 2^{log_chunk}", stacked.name);
            }
        }
    }
}
