//! A plain reading of what it means for a witness to satisfy a circuit.

use ark_bn254::Fr;
use shardproof_circuit::{Circuit, Gate, Witness};

/// The first gate that fails. Panics if the circuit breaks a rule that the prover relies on.
pub fn failing_gate(circuit: &Circuit, witness: &Witness) -> Option<u64> {
    assert_eq!(witness.declared_len(), circuit.witness_len());
    let mut values = vec![Fr::from(0)];
    values.extend((1..circuit.witness_len()).map(|address| witness.get(address).unwrap()));
    let mut wired = vec![false; circuit.variables() as usize];
    let mut failing = None;
    let gates = circuit.stream().flat_map(|rows| Gate::all_of(&rows.unwrap()).unwrap());
    for (row, gate) in gates.enumerate() {
        let [a, b, c] = gate.cells.map(|cell| cell as usize);
        if c == values.len() {
            assert!(gate.defines_c(), "gate {row} brings in a variable without defining it");
            values.push(gate.output(values[a], values[b]));
        }
        // A prover may put anything in an unused cell, so no gate may depend on one.
        let cells = [a, b, c].map(|at| if at == 0 { Fr::from(0xbad) } else { values[at] });
        if !gate.holds(cells) {
            failing.get_or_insert(row as u64);
        }
        [a, b, c].into_iter().for_each(|at| wired[at] = true);
    }
    assert_eq!(values.len(), wired.len());
    assert!(wired[1..=circuit.public_inputs() as usize].iter().all(|&wired| wired));
    assert_eq!(circuit.first_failure(witness).unwrap().map(|failure| failure.row), failing);
    failing
}
