//! The setup, and keys made from it.

use ark_ec::{AffineRepr, CurveGroup};
use shardproof_circuit::{Circuit, Gate};
use shardproof_prover::fixture::secure_setup;
use shardproof_prover::{ChunksMade, PstSetup, Scheme, Setup, cut_keys};
use shardproof_verifier::{Fr, G1Affine, G2Affine};
use tempfile::NamedTempFile;

use crate::sample::Sample;

fn setup(log_rows: u8, seed: u64) -> PstSetup {
    PstSetup::insecure(NamedTempFile::new().unwrap().path(), log_rows, seed, |_| ()).unwrap()
}

#[test]
fn each_level_has_the_pairwise_sums_of_the_one_above() {
    let setup = setup(19, 1);
    assert_eq!(setup.points(0, 0..1).unwrap(), [G1Affine::generator()]);
    for level in 0..19 {
        let end = 1u64 << level;
        for range in [0..end.min(3), end.saturating_sub(4100)..end] {
            let above = setup.points(level + 1, 2 * range.start..2 * range.end).unwrap();
            let sums: Vec<_> =
                above.chunks(2).map(|pair| (pair[0] + pair[1]).into_affine()).collect();
            assert_eq!(setup.points(level, range).unwrap(), sums, "level {level}");
        }
    }
}

#[test]
fn one_setup_serves_every_circuit_up_to_its_size() {
    let sample = Sample::new(50, 9);
    let keys = |setup| cut_keys(&Setup::Pst(setup), &sample.circuit(), 4, |_, _, _| Ok(()));
    assert_eq!(keys(setup(14, 1)).unwrap(), *sample.cut(4).key);
    assert_ne!(keys(setup(6, 2)).unwrap().verifying, sample.cut(4).key.verifying);
    assert!(keys(setup(5, 1)).unwrap_err().to_string().contains("use a setup for 2^6"));
}

#[test]
fn keys_are_insecure_exactly_when_their_setup_is() {
    let (seeded, file) = (setup(3, 1), NamedTempFile::new().unwrap());
    PstSetup::write(file.path(), seeded.tau(3), false, |range| seeded.points(3, range)).unwrap();
    for (setup, insecure) in
        [(Setup::open(file.path()).unwrap(), false), (Setup::Pst(seeded), true)]
    {
        let key = cut_keys(&setup, &Sample::new(5, 1).circuit(), 1, |_, _, _| Ok(())).unwrap();
        assert_eq!((setup.is_insecure(), key.verifying.insecure), (insecure, insecure));
    }
}

/// The first point in G2 names powers of tau, and the last names PST. Any other may be planted.
#[test]
fn no_key_is_made_from_a_setup_with_a_planted_point() {
    let (circuit, file) = (Sample::new(13, 1).circuit(), NamedTempFile::new().unwrap());
    let keys = |setup: Setup| cut_keys(&setup, &circuit, 2, |_, _, _| Ok(()));
    let is_refused = |setup| keys(setup).is_err_and(|it| it.to_string().contains("forged"));
    for (scheme, in_g2) in [(Scheme::Powers, 3), (Scheme::Pst, 4)] {
        assert_eq!(
            keys(secure_setup(scheme, file.path(), 4, |_| ())).unwrap().verifying.log_rows,
            4
        );
        for row in 0..16 {
            let plant = secure_setup(scheme, file.path(), 4, |it| it.g1[row] = -it.g1[row]);
            assert!(is_refused(plant), "{scheme}, row {row}");
        }
        // Under PST their sum, and so every lower level, stays as it was.
        assert!(is_refused(secure_setup(scheme, file.path(), 4, |it| it.g1.swap(10, 11))));
        for at in 0..in_g2 {
            let plant = secure_setup(scheme, file.path(), 4, |it| it.g2[at] = -it.g2[at]);
            assert!(is_refused(plant), "{scheme}, point {at} in G2");
        }
    }
}

/// The trapdoor that keeps honest proofs valid: `k·H` for `τ^b·H`, and `k^j·τ^i·G` to match.
#[test]
fn powers_of_tau_with_a_trapdoor_do_not_open() {
    let (file, k) = (NamedTempFile::new().unwrap(), Fr::from(7));
    secure_setup(Scheme::Powers, file.path(), 4, |it| {
        (4..16).for_each(|at| it.g1[at] = (it.g1[at - 4] * k).into_affine());
        it.g2[2] = (G2Affine::generator() * k).into_affine();
    });
    assert!(Setup::open(file.path()).unwrap_err().to_string().contains("forged"));
}

#[test]
fn a_variable_that_nothing_defines_is_refused() {
    let gate = Gate { selectors: [Fr::from(1); 5], cells: [1, 2, 0] };
    let circuit = Circuit::from_gates(0, 2, [gate]).unwrap();
    let error = cut_keys(&Setup::Pst(setup(0, 1)), &circuit, 0, |_, _, _| Ok(())).unwrap_err();
    assert!(error.to_string().contains("variable 2"), "{error}");
}

#[test]
fn key_generation_that_is_stopped_after_each_chunk_makes_each_once_and_the_same_key() {
    let (sample, setup, made) =
        (Sample::new(50, 9), Setup::Pst(setup(14, 1)), ChunksMade::default());
    let (taken, circuit) = (std::sync::Mutex::new(Vec::new()), sample.circuit());
    let key = (1..10).find_map(|tries| {
        let sink = |chunk, kind, _: &[u8]| {
            if kind == shardproof_prover::InputKind::Shard {
                return Ok(());
            }
            let mut taken = taken.lock().unwrap();
            (taken.len() < tries).then(|| taken.push(chunk)).ok_or(std::io::ErrorKind::Other.into())
        };
        made.cut_keys(&setup, &circuit, 0, 4, sink).ok()
    });
    assert_eq!(key.unwrap(), *sample.cut(4).key);
    assert_eq!(taken.lock().unwrap().len(), 4);
}
