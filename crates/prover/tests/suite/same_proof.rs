//! The proof is the same bytes however the array is cut and however rounds are grouped.

use shardproof_circuit::Digest;
use shardproof_circuit::generate::{Generator, Kind};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Keys, Schedule, Scheme, Setup};
use shardproof_verifier::verify;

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
    let keys = Keys::generate(&setup, &circuit, path("keys"), |_| ()).unwrap();
    let proofs = [0, 1, 4, 10].map(|log_chunks| {
        let log_chunk = log_rows - log_chunks;
        let proof = keys.prove(&witness, log_chunk, Schedule::few_barriers(log_chunk), |_| ());
        proof.unwrap().proof().to_bytes()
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

/// The digest is that of the first prover, which used arkworks for everything.
#[test]
fn the_proof_has_not_changed() {
    let cut = Sample::new(5000, 1).cut(11);
    let (proof, _) = cut.attempt(Schedule::few_barriers(11), |_, _, _| ());
    assert_eq!(
        Digest::of(&proof.to_bytes()).to_string(),
        "40d030f7be6bb231b6f1d9e04a1fd3c9f184e82b577197986c59da86cefc5edb"
    );
}

#[test]
fn few_barriers_keeps_within_its_budget() {
    assert!((0..=32).all(|t| Schedule::few_barriers(t).fits(t) && Schedule::single(t).fits(t)));
    let schedule = Schedule::few_barriers(17);
    let cut = Fixture::generated(Kind::Bits, 1 << 17, 0, 17);
    let (_, history) = cut.attempt(schedule.clone(), |_, _, _| ());
    let bytes: usize = history.iter().map(|(_, answers)| answers[0].to_bytes().len()).sum();
    assert_eq!(history.len(), schedule.barriers(Scheme::Pst));
    assert!(history.len() <= 10 && bytes <= 48 << 10, "{} barriers, {bytes} bytes", history.len());
}
