//! The laws of a codec, for circuit files and witnesses. Those of R1CS are in `r1cs.rs`.

use std::fs;

use ark_bn254::Fr;
use shardproof_circuit::{BlockFile, BlockWriter, Circuit, Format, Gate, Witness};
use shardproof_digest::Digest;
use shardproof_laws::proptest::{array::uniform, collection::vec, prelude::*};
use shardproof_laws::values::scalar;
use shardproof_laws::{Codec, file_of, never_panics, resealed};

#[test]
fn block_files() {
    const FORMAT: Format = Format { name: "test", magic: *b"testfile", version: 1 };
    let encode = |(blocks, header): &(Vec<Vec<u8>>, u64)| {
        let file = file_of(&[]);
        let mut writer = BlockWriter::create(&file, FORMAT).unwrap();
        blocks.iter().for_each(|block| writer.push(block).unwrap());
        writer.finish(header).unwrap();
        fs::read(file).unwrap()
    };
    let decode = |bytes: &[u8]| {
        let file = BlockFile::open(file_of(bytes), FORMAT).ok()?;
        let blocks = (0..file.blocks()).map(|number| file.read(number).ok());
        Some((blocks.collect::<Option<_>>()?, file.header().ok()?))
    };
    Codec::new(encode, decode).is_canonical((vec(vec(any::<u8>(), 0..40), 0..4), any::<u64>()));
}

/// Public inputs, the length of a witness, and gates.
type Parts = (u32, u32, Vec<Gate>);

fn circuits() -> impl Strategy<Value = Parts> {
    let gate = (uniform(scalar()), uniform(0..40u32))
        .prop_map(|(selectors, cells)| Gate { selectors, cells });
    let wires_the_inputs = Gate { cells: [1, 2, 3], ..Gate::default() };
    (0..4u32, 4..40u32, vec(gate, 0..8)).prop_map(move |(public, witness, gates)| {
        (public, witness, [vec![wires_the_inputs], gates].concat())
    })
}

fn write((public_inputs, witness_len, gates): &Parts) -> Vec<u8> {
    let (circuit, file) =
        (Circuit::from_gates(*public_inputs, *witness_len, gates.clone()), file_of(&[]));
    circuit.unwrap().write_to(&file).unwrap();
    fs::read(file).unwrap()
}

fn read(file: impl AsRef<std::path::Path>) -> Option<Parts> {
    let circuit = Circuit::open(file).ok()?;
    circuit.source_constraints(0..circuit.gates()).ok()?;
    let gates = Gate::all_of(&circuit.read(0..circuit.gates()).ok()?)?;
    Some((circuit.public_inputs(), circuit.witness_len(), gates))
}

#[test]
fn circuit_files() {
    Codec::new(write, |bytes| read(file_of(bytes))).is_canonical(circuits());
}

#[test]
fn circuit_files_with_their_checksums_put_right() {
    never_panics(circuits().prop_map(|parts| write(&parts)), |bytes| {
        read(resealed(bytes)).is_some()
    });
}

#[test]
fn witnesses() {
    let decode = |bytes: &[u8]| {
        let witness = Witness::from_bytes(bytes.to_vec()).ok()?;
        witness.public(witness.declared_len() - 1).ok()
    };
    Codec::new(|values: &Vec<Fr>| Witness::from_values(values).to_bytes(), decode)
        .is_canonical(vec(scalar(), 0..6));
}

/// Hexadecimal digits may be of either case.
#[test]
fn digests_as_text() {
    Codec::new(
        |digest: &Digest| digest.to_string().into(),
        |bytes| str::from_utf8(bytes).ok()?.parse().ok(),
    )
    .round_trips(any::<[u8; 32]>().prop_map(Digest));
}
