//! Circuit and witness files, whole, damaged and lying, and the builder that makes small ones.

mod common;

use std::{fs, os::unix::fs::FileExt};

use ark_bn254::Fr;
use common::failing_gate;
use shardproof_circuit::{
    BlockFile, BlockWriter, Builder, Circuit, Error, Fingerprints, Format, Gate, Relation, Result,
    Witness,
};
use tempfile::NamedTempFile;

const CIRCUIT: Format = Format { name: "circuit", magic: *b"SHPFcirc", version: 2 };

fn gates(count: u32) -> Vec<Gate> {
    let gate = |row: u32| Gate {
        selectors: [row, row % 7, 1, 0, row / 3].map(|selector| -Fr::from(selector)),
        cells: [row % 5, row.wrapping_mul(0x9e37_79b9) % 50_000, row],
    };
    (0..count).map(gate).collect()
}

fn read_whole(file: &NamedTempFile) -> Result<Vec<Gate>> {
    Ok(Gate::all_of(&Circuit::open(file)?.read(0..u64::MAX)?).unwrap())
}

fn is_malformed<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Malformed(_)))
}

#[test]
fn any_range_reads_back_what_was_written() {
    let (gates, file) = (gates(10_000), NamedTempFile::new().unwrap());
    let written = Circuit::from_gates(2, 50_000, gates.clone()).unwrap();
    written.write_to(&file).unwrap();
    let circuit = Circuit::open(&file).unwrap();
    assert_eq!(circuit.digest(), written.digest());
    let edges = [0, 1, 4095, 4096, 4097, 8192, 9999, 10_000, 1 << 40];
    for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
        let expected = gates.get(start..end.min(gates.len())).unwrap_or_default();
        let rows = circuit.read(start as u64..end as u64).unwrap();
        assert!(Gate::all_of(&rows).unwrap() == expected, "{start}..{end}");
    }
    assert!(is_malformed(circuit.source_constraint(1 << 40, 0)));
}

#[test]
fn every_cut_and_every_changed_byte_of_a_circuit_is_noticed() {
    let file = NamedTempFile::new().unwrap();
    Circuit::from_gates(2, 50_000, gates(6)).unwrap().write_to(&file).unwrap();
    let bytes = fs::read(&file).unwrap();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 0x81;
        for damaged in [&bytes[..at], &changed, &[&bytes[..], &bytes[at..]].concat()] {
            fs::write(&file, damaged).unwrap();
            assert!(is_malformed(read_whole(&file)), "byte {at}");
        }
    }
}

/// Checksums only stop accidents: whoever lies in a header can make them right again.
#[test]
fn a_lying_circuit_header_with_good_checksums_is_refused() {
    let file = NamedTempFile::new().unwrap();
    Circuit::from_gates(2, 50_000, gates(6)).unwrap().write_to(&file).unwrap();
    let block = BlockFile::open(&file, CIRCUIT).unwrap().read(0).unwrap();
    let read_with = |gates: u64, public_inputs: u32, witness_len: u32, variables: u32| {
        let mut writer = BlockWriter::create(&file, CIRCUIT).unwrap();
        writer.push(&block).unwrap();
        writer
            .finish(&(gates, public_inputs, witness_len, variables, Relation::plain().to_bytes()))
            .unwrap();
        read_whole(&file)
    };
    assert_eq!(read_with(6, 2, 50_000, 50_000).unwrap(), gates(6));
    for gates in [0, 5, 7, 4096, 1 << 27, u64::MAX] {
        assert!(is_malformed(read_with(gates, 2, 50_000, 50_000)), "{gates} gates");
    }
    assert!(is_malformed(read_with(6, 40_000, 50_000, 50_000)));
    assert!(is_malformed(read_with(6, 2, 2, 50_000)));
    assert!(is_malformed(read_with(6, 2, 50_001, 50_000)));
    assert!(is_malformed(read_with(6, 2, 4, 4)));
    assert!(is_malformed(read_with(6, 2, 50_000, u32::MAX)));
}

#[test]
fn a_growing_witness_shows_the_values_that_have_arrived() {
    let bytes = Witness::from_values(&[5.into(), 6.into()]).to_bytes();
    let file = NamedTempFile::new().unwrap();
    for length in 0..bytes.len() {
        fs::write(&file, &bytes[..length]).unwrap();
        assert!(is_malformed(Witness::open(&file)));
        let arrived = (length as u64).checked_sub(Witness::HEADER_BYTES).map(|bytes| bytes / 32);
        let partial = Witness::from_start(bytes[..length].to_vec().into()).ok();
        assert_eq!(partial.as_ref().map(|witness| u64::from(witness.available())), arrived);
        assert_eq!(partial.and_then(|w| w.get(1).ok()), (arrived == Some(2)).then(|| 5.into()));
    }
}

#[test]
fn a_witness_with_a_changed_header_constant_or_length_is_refused() {
    let bytes = Witness::from_values(&[5.into()]).to_bytes();
    assert!(is_malformed(Witness::from_bytes([&bytes[..], &[0]].concat())));
    for at in 0..Witness::HEADER_BYTES as usize + 32 {
        let mut changed = bytes.clone();
        changed[at] ^= 2;
        assert!(is_malformed(Witness::from_bytes(changed)), "byte {at}");
    }
    let unreduced = [&bytes[..bytes.len() - 32], &[0xff; 32]].concat();
    assert!(is_malformed(Witness::from_bytes(unreduced).unwrap().public(1)));
}

#[test]
fn the_builder_orders_public_inputs_and_checks_ranges() {
    let build = |value: u64| {
        let mut builder = Builder::new();
        let x = builder.input(value.into());
        builder.range_check(x, 8);
        let square = builder.mul(x, x);
        builder.publish(square);
        builder.public_input(7.into());
        builder.publish(square);
        builder.finish().unwrap()
    };
    let (circuit, witness) = build(255);
    assert_eq!(witness.public(3).unwrap(), [65_025, 7, 65_025].map(Fr::from));
    assert_eq!(failing_gate(&circuit, &witness), None);
    let (same, too_large) = build(256);
    assert_eq!(same.digest(), circuit.digest());
    assert!(failing_gate(&circuit, &too_large).is_some());
}

#[test]
fn a_pinned_witness_gives_each_value_as_it_was_or_not_at_all() {
    let true_one = Witness::from_values(&Vec::from_iter((1..14u32).map(|at| -Fr::from(at))));
    let (bytes, file) = (true_one.to_bytes(), NamedTempFile::new().unwrap());
    fs::write(&file, &bytes).unwrap();
    for at in Witness::HEADER_BYTES as usize..bytes.len() {
        let fingerprints = Fingerprints::of(&bytes[..256]).then(Fingerprints::of(&bytes[256..]));
        let witness = Witness::open_pinned(&file, fingerprints).unwrap();
        let check_all = || assert_eq!(witness.public(13).unwrap(), true_one.public(13).unwrap());
        check_all();
        assert!(!witness.has_changed());
        file.as_file().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        assert!(is_malformed(witness.get((at as u32 - Witness::HEADER_BYTES as u32) / 32)));
        file.as_file().write_all_at(&[bytes[at]], at as u64).unwrap();
        check_all();
        assert!(witness.has_changed());
    }
}

#[test]
fn a_folder_in_place_of_a_witness_is_called_one() {
    let Err(error) = shardproof_circuit::Witness::open(std::env::temp_dir()) else { panic!() };
    assert_eq!(error.to_string(), "it is a folder");
}
