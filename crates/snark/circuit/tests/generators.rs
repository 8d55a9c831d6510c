//! The generated circuits and their witnesses.

mod common;

use std::collections::HashSet;

use ark_bn254::Fr;
use common::failing_gate;
use shardproof_circuit::{
    Circuit, Witness,
    generate::{Generator, Kind},
};
use tempfile::NamedTempFile;

fn circuit(generator: &Generator) -> Circuit {
    generator.write_circuit(NamedTempFile::new().unwrap()).unwrap()
}

fn witness(generator: &Generator, batch: u64) -> Witness {
    generator.write_witness(batch, NamedTempFile::new().unwrap().path()).unwrap()
}

#[test]
fn every_size_is_filled_and_satisfied() {
    for kind in Kind::ALL {
        let tiny = if kind == Kind::Rollup { 0..0 } else { 1..70 };
        for gates in tiny.chain([1 << 10, 4095, 4096, 4097, 10_000, 1 << 16, 300_000]) {
            let generator = Generator::new(kind, gates, gates).unwrap();
            let circuit = circuit(&generator);
            assert_eq!(circuit.gates(), gates);
            for batch in [0, 1, u64::MAX] {
                let failing = failing_gate(&circuit, &witness(&generator, batch));
                assert_eq!(failing, None, "{kind}, {gates} gates, batch {batch}");
            }
        }
    }
}

#[test]
fn impossible_sizes_are_refused() {
    for (kind, gates) in [(Kind::Random, 0), (Kind::Bits, 1 << 31), (Kind::Rollup, 512)] {
        assert!(Generator::new(kind, gates, 1).is_err());
    }
}

#[test]
fn batches_and_seeds_have_statements_of_their_own() {
    for (kind, gates) in Kind::ALL.into_iter().flat_map(|kind| [(kind, 1 << 10), (kind, 1 << 13)]) {
        let mut statements = HashSet::new();
        for (seed, batch) in [1, 2].into_iter().flat_map(|seed| (0..6).map(move |b| (seed, b))) {
            let generator = Generator::new(kind, gates, seed).unwrap();
            let public = witness(&generator, batch).public(2).unwrap();
            assert!(statements.insert((circuit(&generator).digest(), public)), "{kind}");
        }
    }
}

#[test]
fn rollup_batches_chain() {
    for gates in [1 << 10, 1 << 12, 1 << 18] {
        let generator = Generator::new(Kind::Rollup, gates, 1).unwrap();
        let roots = |batch| witness(&generator, batch).public(2).unwrap();
        for batch in [0, 1, 2, 1 << 50] {
            assert_eq!(roots(batch)[1], roots(batch + 1)[0]);
            assert_ne!(roots(batch)[0], roots(batch)[1]);
        }
    }
}

#[test]
fn no_value_of_a_rollup_can_change_alone() {
    let generator = Generator::new(Kind::Rollup, 3600, 1).unwrap();
    let (circuit, witness) = (circuit(&generator), witness(&generator, 3));
    let mut values = witness.public(circuit.witness_len() - 1).unwrap();
    for at in 0..values.len() {
        let honest = values[at];
        values[at] = Fr::from(1) - honest;
        assert!(failing_gate(&circuit, &Witness::from_values(&values)).is_some(), "value {at}");
        values[at] = honest;
    }
}

#[test]
fn files_do_not_depend_on_the_number_of_threads() {
    for kind in Kind::ALL {
        let files = |threads| {
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
                let generator = Generator::new(kind, 150_000, 1).unwrap();
                (circuit(&generator).digest(), witness(&generator, 5).to_bytes())
            })
        };
        assert!(files(1) == files(5), "{kind}");
    }
}

#[test]
fn each_kind_has_the_values_it_stands_for() {
    let percent = |kind, counts: fn(&[u8; 32]) -> bool| {
        let witness = witness(&Generator::new(kind, 1 << 17, 1).unwrap(), 0);
        100 * witness.words().iter().filter(|word| counts(word)).count() / witness.words().len()
    };
    let is_full_size = |word: &[u8; 32]| word[24..] != [0; 8];
    assert!(percent(Kind::Random, is_full_size) >= 99);
    assert!(percent(Kind::Rollup, is_full_size) >= 90);
    assert!(percent(Kind::Bits, |word| word[0] < 2 && word[1..] == [0; 31]) >= 99);
    assert!((40..60).contains(&percent(Kind::Bits, |word| word[0] == 1)));
}
