//! The setup, and keys made from it.

use ark_ec::{AffineRepr, CurveGroup};
use shardproof_circuit::{Circuit, Gate};
use shardproof_prover::{PstSetup, Setup, cut_keys};
use shardproof_verifier::{Fr, G1Affine};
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

#[test]
fn a_variable_that_nothing_defines_is_refused() {
    let gate = Gate { selectors: [Fr::from(1); 5], cells: [1, 2, 0] };
    let circuit = Circuit::from_gates(0, 2, [gate]).unwrap();
    let error = cut_keys(&Setup::Pst(setup(0, 1)), &circuit, 0, |_, _, _| Ok(())).unwrap_err();
    assert!(error.to_string().contains("variable 2"), "{error}");
}
