//! The suite's small circuits.

use ark_ff::Field;
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_verifier::Fr;

use crate::Case;
use crate::reference::Instance;

/// The least there is: a public bit.
pub fn one_gate() -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let bit = builder.bit(true);
    builder.publish(bit);
    builder.finish().expect("the circuit is well formed")
}

/// No public input, and selectors that are zero on every row, so the key holds the identity.
pub fn no_inputs() -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let [a, b] = [true, false].map(|value| builder.bit(value));
    builder.mul(a, b);
    builder.finish().expect("the circuit is well formed")
}

/// A state transition of 50 gates, so with padding, that uses every selector. Its public inputs
/// are the old state and the new. The last gate squares a secret that the first gate has too, and
/// nothing reads the square: there a forger can break one gate or one wire and nothing else.
pub fn transition(old_state: Fr) -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let mut state = builder.public_input(old_state);
    let secret = builder.input(Fr::from(7).pow([1000]));
    for step in 1..50 {
        let selectors = [1, -2, 3, -4].map(|selector| Fr::from(selector * step));
        state = builder.define(selectors, state, secret);
    }
    builder.publish(state);
    builder.mul(secret, secret);
    builder.finish().expect("the circuit is well formed")
}

/// A circuit as the reference prover takes it, under a setup of the right size.
pub fn instance(circuit: &(Circuit, Witness)) -> Instance {
    let log_rows = circuit.0.gates().next_power_of_two().ilog2();
    let tau: Vec<_> = (0..log_rows).map(|i| Fr::from(i + 2).pow([1000])).collect();
    Instance::new(circuit, &tau)
}

/// The cases that tampering starts from.
pub fn valid() -> [Case; 3] {
    [
        instance(&one_gate()).prove("one gate"),
        instance(&no_inputs()).prove("no inputs"),
        instance(&transition(Fr::ONE)).prove("transition"),
    ]
}
