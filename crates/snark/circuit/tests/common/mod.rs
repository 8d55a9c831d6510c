//! A plain reading of what it means for a witness to satisfy plain gates, or their wider form.

use ark_bn254::Fr;
use shardproof_circuit::{Circuit, Row, Witness};

/// The first gate that fails. Panics if the circuit breaks a rule that the prover relies on.
pub fn failing_gate(circuit: &Circuit, witness: &Witness) -> Option<u64> {
    assert_eq!(witness.declared_len(), circuit.witness_len());
    let mut values = vec![Fr::from(0)];
    values.extend((1..circuit.witness_len()).map(|address| witness.get(address).unwrap()));
    let mut wired = vec![false; circuit.variables() as usize];
    let mut failing = None;
    for (number, Row { fixed, cells }) in circuit.read(0..u64::MAX).unwrap().iter().enumerate() {
        // A prover may put anything in an unused cell, so no gate may depend on one.
        let gate = |values: &[Fr]| {
            let cell = |&at: &u32| if at == 0 { Fr::from(0xbad) } else { values[at as usize] };
            let (cells, (linear, rest)) =
                (Vec::from_iter(cells.iter().map(cell)), fixed.split_at(cells.len()));
            let (constant, factor) = rest.split_last().unwrap();
            let dot =
                |by: &[Fr], cells: &[Fr]| by.iter().zip(cells).map(|(q, w)| q * w).sum::<Fr>();
            dot(linear, &cells) + cells[0] * dot(factor, &cells[1..]) + constant
        };
        if let Some(new) = cells.iter().position(|&at| at as usize == values.len()) {
            assert_eq!(fixed[new], Fr::from(-1), "gate {number} does not define its new variable");
            values.push(Fr::from(0));
            values[cells[new] as usize] = gate(&values);
        }
        if gate(&values) != Fr::from(0) {
            failing.get_or_insert(number as u64);
        }
        cells.iter().for_each(|&at| wired[at as usize] = true);
    }
    assert_eq!(values.len(), wired.len());
    assert!(wired[1..=circuit.public_inputs() as usize].iter().all(|&wired| wired));
    assert_eq!(circuit.first_failure(witness).unwrap().map(|failure| failure.row), failing);
    failing
}
