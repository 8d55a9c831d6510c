//! The proof is the same bytes however the array is cut and however rounds are grouped.

use shardproof_circuit::R1csLayout;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_digest::Digest;
use shardproof_prover::fixture::{Fixture, custom};
use shardproof_prover::{Keys, Schedule, Scheme, Setup};
use shardproof_verifier::{Relation, verify};

use crate::sample::Sample;

/// Every way to bind at most `variables` with grids.
fn schedules(variables: u8) -> Vec<Vec<u8>> {
    let starting_with = |width: u8| {
        schedules(variables - width).into_iter().map(move |rest| [vec![width], rest].concat())
    };
    (1..=variables.min(4)).flat_map(starting_with).chain([Vec::new()]).collect()
}

#[test]
fn every_cut_and_every_schedule_give_one_proof() {
    for gates in [1, 2, 3, 37, 64] {
        let whole = Fixture::generated(Kind::Random, gates, 0, 6);
        let (key, log_rows) = (&whole.key.verifying, whole.key.log_chunk);
        let (proof, _) = whole.attempt(Schedule::single(log_rows), |_, _, _| ());
        verify(key, &whole.public, &proof).unwrap();
        for log_chunk in 0..=log_rows {
            let cut = Fixture::generated(Kind::Random, gates, 0, log_chunk);
            assert_eq!(cut.key.verifying, *key);
            for widths in schedules(log_chunk) {
                let (same, _) = cut.attempt(Schedule(widths.clone()), |_, _, _| ());
                assert_eq!(same, proof, "{gates} gates in chunks of 2^{log_chunk}, {widths:?}");
            }
        }
    }
}

fn one_proof_for_1_2_16_and_1024_chunks(kind: Kind, log_rows: u8) {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let generator = Generator::new(kind, 1 << log_rows, 1).unwrap();
    let circuit = generator.write_circuit(path("circuit")).unwrap();
    let witness = generator.write_witness(0, path("witness")).unwrap();
    let setup = Setup::insecure(Scheme::Pst, path("setup"), log_rows, 1, |_| ()).unwrap();
    let keys = Keys::generate(&setup, &circuit, 0, path("keys"), |_| ()).unwrap();
    let proofs = [0, 1, 4, 10].map(|log_chunks| {
        let log_chunk = log_rows - log_chunks;
        let proof = keys.prove(
            std::slice::from_ref(&witness),
            log_chunk,
            Schedule::few_barriers(log_chunk, circuit.relation().alone()),
            |_| (),
        );
        proof.unwrap().verified.proof().to_bytes()
    });
    assert!(proofs.iter().all(|proof| *proof == proofs[0]), "{kind}");
    assert!(proofs[0].len() <= 6500);
}

#[test]
fn one_proof_at_2_to_the_16() {
    Kind::ALL.into_iter().for_each(|kind| one_proof_for_1_2_16_and_1024_chunks(kind, 16));
}

#[test]
fn one_proof_at_2_to_the_20() {
    one_proof_for_1_2_16_and_1024_chunks(Kind::Rollup, 20);
}

/// The digest is the same on every kernel. A change to it is a change of protocol.
#[test]
fn the_proof_has_not_changed() {
    let cut = Sample::new(5000, 1).cut(11);
    let (proof, _) = cut.attempt(cut.few_barriers(), |_, _, _| ());
    assert_eq!(
        Digest::of(&proof.to_bytes()).to_string(),
        "b685b208b21fe105226e4985df238261f5c802627012221e6291c7723905d6dd"
    );
}

#[test]
fn sixteen_lanes_of_the_usual_chunk_pass_eleven_barriers() {
    for relation in R1csLayout::ALL.map(R1csLayout::relation) {
        for (layout, log_lanes) in relation.layouts().zip((0..=6).cycle()) {
            assert!((0..=20).all(|t| Schedule::after_lanes(t, layout, log_lanes).fits(t, layout)));
        }
    }
    let schedule = Schedule::after_lanes(13, R1csLayout::Quintic.relation().alone(), 4);
    assert_eq!(schedule.barriers(Scheme::Powers, 4), 11);
}

#[test]
fn few_barriers_keeps_within_its_budget() {
    for layout in Relation::plain().layouts().chain(custom::relation().layouts()) {
        let fit =
            |t| [Schedule::few_barriers(t, layout), Schedule::single(t)].map(|s| s.fits(t, layout));
        assert!((0..=32).all(|t| fit(t) == [true; 2]));
    }
    let barriers = |layout| Schedule::few_barriers(20, layout).barriers(Scheme::Pst, 0);
    assert!(Relation::plain().layouts().all(|layout| barriers(layout) <= 12));
    let schedule = Schedule::few_barriers(17, Relation::plain().alone());
    let cut = Fixture::generated(Kind::Bits, 1 << 17, 0, 17);
    let (_, history) = cut.attempt(schedule.clone(), |_, _, _| ());
    let bytes: usize = history.iter().map(|(_, answers)| answers[0].to_bytes().len()).sum();
    assert_eq!(history.len(), schedule.barriers(Scheme::Pst, 0));
    assert!(history.len() <= 10 && bytes <= 48 << 10, "{} barriers, {bytes} bytes", history.len());
}
