//! Real circuits are within the price at every size, and crafted ones are cut down to it.

use ark_ff::Field;
use shardproof_circuit::{Circuit, CircuitWriter, R1csLayout, Row, Witness};
use shardproof_prover::fixture::Fixture;
use shardproof_prover::{Appetite, Cut, MAX_CHUNK_BYTES, Scheme, Setup, check_cut, cut_keys};
use shardproof_relation::{Columns, Definition, Expr, Relation};
use shardproof_verifier::Fr;

/// What a service picks for a large circuit, whatever its fleet.
const USUAL_LOG_CHUNK: u8 = 17;

#[test]
fn every_layout_of_an_r1cs_takes_eight_witnesses_at_the_largest_sizes() {
    for relation in &R1csLayout::ALL.map(R1csLayout::relation) {
        for gates in [1 << 20, 1 << 25, 1 << 28] {
            assert!(Cut::sizes(relation, gates, 0).unwrap().contains(&USUAL_LOG_CHUNK));
            let cut = Cut { relation, gates, log_slots: 0, log_chunk: USUAL_LOG_CHUNK };
            cut.batch(8).unwrap().check().unwrap();
            let gib = if *relation == R1csLayout::Quintic.relation() { 280 } else { 200 };
            assert!(cut.held_bytes() < 8 << 20 && cut.stored_bytes() < gib << 30);
            // `bigint` has 2.6 variables a gate.
            let appetite = Appetite::of(relation, gates, 3 * gates as u32, 256);
            assert!(appetite.bytes <= Appetite::MOST_BYTES && appetite.threads >= 16);
        }
    }
}

#[test]
fn a_chunk_is_the_smaller_the_more_its_rows_hold_or_compute() {
    let largest = |columns, operations: u64| {
        let mut definition = Definition::new(columns);
        for gate in 0..operations / 256 {
            let term = |at: u64| Expr::constant(2 + 64 * gate + at) * Expr::cell(0).pow(2);
            definition.gate(format!("gate {gate}"), (0..64).map(term).sum());
        }
        let relation = &definition.finish().unwrap();
        let log_chunk = *Cut::sizes(relation, 1 << 20, 0).unwrap().end();
        let cut = Cut { relation, gates: 1 << 20, log_slots: 0, log_chunk };
        assert!(cut.batch(1).unwrap().chunk_bytes <= MAX_CHUNK_BYTES);
        log_chunk
    };
    let narrow = Columns { fixed: 1, wired: 1, local: 0 };
    assert_eq!(largest(narrow, 0), 20);
    assert!(largest(narrow, 16_000) <= 14);
    assert!(largest(Columns { local: 511, ..narrow }, 0) <= 12);
    assert!(largest(Columns { fixed: 256, ..narrow }, 0) <= 15);
    assert!(Cut::sizes(&Relation::plain(), 1 << 30, 0).is_ok());
}

/// Its last row has a variable that nothing defines.
#[test]
fn a_flaw_in_a_late_row_is_found_before_any_key_is_made() {
    let relation = Definition::new(Columns { fixed: 0, wired: 1, local: 0 }).finish().unwrap();
    let mut writer = CircuitWriter::new(relation, 1, 2).unwrap();
    for cell in std::iter::repeat_n(1, 1 << 20).chain([2]) {
        writer.push(Row { fixed: &[], cells: &[cell] }).unwrap();
    }
    let refusal = check_cut(&writer.finish().unwrap(), 16).unwrap_err();
    assert!(refusal.to_string().contains("variable 2 is neither"), "{refusal}");
}

/// A chain of copies, each under one of `ways` gates, in a relation of nearly the largest size.
fn copies(ways: usize, witness_len: u32) -> Circuit {
    let mut definition = Definition::new(Columns { fixed: ways + 1, wired: 2, local: 0 });
    for way in 0..ways {
        definition.gate(format!("copy {way}"), Expr::fixed(way) * (Expr::cell(1) - Expr::cell(0)));
    }
    for gate in 0..75 {
        let term = |at: u64| Expr::constant(2 + 64 * gate + at) * Expr::cell(0).pow(2);
        definition.gate(format!("off {gate}"), Expr::fixed(ways) * (0..64).map(term).sum::<Expr>());
    }
    let mut writer = CircuitWriter::new(definition.finish().unwrap(), 1, witness_len).unwrap();
    for row in 0..ways {
        let fixed: Vec<_> = (0..=ways).map(|way| Fr::from(way == row)).collect();
        writer.push(Row { fixed: &fixed, cells: &[1, 2].map(|at| at + row as u32) }).unwrap();
    }
    writer.finish().unwrap()
}

#[test]
fn no_shard_has_more_methods_than_can_stay_compiled() {
    let witness = |values| Witness::from_values(&vec![-Fr::from(2).inverse().unwrap(); values]);
    let slice = |ways: usize| {
        Fixture::new(&copies(ways, ways as u32 + 2), &witness(ways + 1), 7).slices[0].len()
    };
    // What the methods beyond would derive is sent.
    assert!(slice(60) < 64 && slice(100) > 25 * 32);
    let folder = tempfile::tempdir().unwrap();
    let setup = Setup::insecure(Scheme::Pst, folder.path().join("srs"), 7, 1, |_| ()).unwrap();
    let keys = |ways| cut_keys(&setup, &copies(ways, 2), 7, |_, _, _| Ok(()));
    assert!(keys(60).is_ok());
    assert!(keys(100).unwrap_err().to_string().contains("ways"));
}
