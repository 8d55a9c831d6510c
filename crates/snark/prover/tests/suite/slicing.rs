//! The slicer: what travels, and what it says of a bad witness.

use ark_ff::Field;
use shardproof_circuit::generate::Kind;
use shardproof_circuit::{Circuit, Gate, Witness};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Carried, Schedule, Shard, SliceError, slice, slice_in_order};
use shardproof_verifier::{Fr, verify};

use crate::sample::Sample;

pub fn shards(cut: &Fixture) -> Vec<Shard> {
    cut.shards.iter().map(|bytes| Shard::from_bytes(bytes).unwrap()).collect()
}

#[test]
fn variables_beyond_the_witness_cross_chunks() {
    let sample = Sample::new(300, 5);
    for log_chunk in [0, 2, 5, 9] {
        let cut = sample.cut(log_chunk);
        assert_eq!(cut.slices, sample.clone().spelled_out().cut(log_chunk).slices);
        let (proof, _) = cut.attempt(cut.few_barriers(), |_, _, _| ());
        verify(&cut.key.verifying, &cut.public, &proof).unwrap();
    }
}

#[test]
fn any_wrong_value_names_the_lowest_gate_that_fails() {
    let sample = Sample::new(120, 6).spelled_out();
    let shards = shards(&sample.cut(3));
    for address in 1..sample.values.len() {
        let mut wrong = sample.clone();
        wrong.values[address] += Fr::ONE;
        let expected = (wrong.gates.iter())
            .position(|gate| !gate.holds(gate.cells.map(|cell| wrong.values[cell as usize])));
        let found = match slice_in_order(&shards, &wrong.witness(), &mut Carried::default()) {
            Err(SliceError::Unsatisfied(failure)) => Some(failure.row as usize),
            other => other.map(|_| None).unwrap(),
        };
        assert_eq!(found, expected, "value {address}");
    }
}

/// Rows that do not read each other's results are run a vector at a time.
#[test]
fn a_wrong_value_is_found_in_every_lane() {
    let row = |row: u32| Gate::defining([1, 0, 0, 1].map(Fr::from), [row + 1, 0, row + 51]);
    let circuit = Circuit::from_gates(0, 101, (0..50).map(row)).unwrap();
    let values: Vec<Fr> = (0..50).chain(1..51).map(Fr::from).collect();
    let cut = Fixture::new(&circuit, &Witness::from_values(&values), 6);
    let (proof, _) = cut.attempt(Schedule::single(6), |_, _, _| ());
    verify(&cut.key.verifying, &[], &proof).unwrap();
    for row in 0..50 {
        let mut wrong = values.clone();
        wrong[50 + row..].iter_mut().for_each(|value| *value += Fr::ONE);
        let sliced = slice(&shards(&cut)[0], &Witness::from_values(&wrong), &Carried::default());
        assert!(
            matches!(sliced, Err(SliceError::Unsatisfied(failure)) if failure.row == row as u64)
        );
    }
}

#[test]
fn a_chunk_needs_the_witness_only_up_to_its_last_variable() {
    let sample = Sample::new(120, 7).spelled_out();
    let (cut, bytes) = (sample.cut(4), sample.witness().to_bytes());
    for (number, shard) in shards(&cut).iter().enumerate() {
        let up_to = |values: u32| {
            let start = bytes[..Witness::HEADER_BYTES as usize + 32 * values as usize].to_vec();
            slice(shard, &Witness::from_start(start.into()).unwrap(), &Carried::default())
        };
        let last = cut.key.chunks[number].last_variable;
        assert_eq!(up_to(last + 1).unwrap(), cut.slices[number]);
        assert!(matches!(up_to(last), Err(SliceError::Input(_))));
    }
}

#[test]
fn a_witness_of_another_length_is_bad_input() {
    let sample = Sample::new(20, 8).spelled_out();
    let longer = Witness::from_values(&[&sample.values[1..], &[Fr::ONE]].concat());
    let sliced = slice(&shards(&sample.cut(5))[0], &longer, &Carried::default());
    assert!(matches!(sliced, Err(SliceError::Input(_))));
}

#[test]
fn derivable_values_do_not_travel() {
    for kind in [Kind::Rollup, Kind::Bits] {
        let cut = Fixture::generated(kind, 1 << 14, 0, 12);
        let bytes: usize = cut.slices.iter().map(Vec::len).sum();
        assert!(bytes < 2 << 14, "{kind}: {bytes} bytes, where the witness has 32 a gate");
    }
}
