//! The suite's small circuits.

use ark_ff::Field;
use shardproof_circuit::{Builder, Circuit, Witness};
use shardproof_prover::{Scheme, fixture::custom};
use shardproof_verifier::Fr;

use crate::Case;
use crate::reference::Instance;

/// The least there is: a private bit. It has no rounds, no reads and a helper of zero, so no
/// challenge enters its proof.
fn no_challenges() -> (Circuit, Witness) {
    let mut builder = Builder::new();
    builder.bit(true);
    builder.finish().expect("the circuit is well formed")
}

/// A public bit.
fn one_gate() -> (Circuit, Witness) {
    let mut builder = Builder::new();
    let bit = builder.bit(true);
    builder.publish(bit);
    builder.finish().expect("the circuit is well formed")
}

/// No public input, and selectors that are zero on every row, so the key holds the identity.
fn no_inputs() -> (Circuit, Witness) {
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

/// The steps of the circuit with custom gates and lookups. With its tables it has 20 rows.
pub const CUSTOM_STEPS: u32 = 8;

/// A circuit, and the witnesses of one proof.
pub type Batch = (Circuit, Vec<Witness>);

/// The batches by name.
pub fn all() -> [(&'static str, Batch); 6] {
    let alone = |(circuit, witness)| (circuit, vec![witness]);
    let transitions = [1, 2].map(|old_state| transition(old_state.into()).1);
    let customs = [0, 1, 2].map(|seed| custom::witness(CUSTOM_STEPS, seed));
    [
        ("no-challenges", alone(no_challenges())),
        ("one-gate", alone(one_gate())),
        ("no-inputs", alone(no_inputs())),
        ("two-witnesses", (transition(Fr::ONE).0, transitions.into())),
        ("lookups", (custom::circuit(CUSTOM_STEPS), customs.into())),
        ("transition", alone(transition(Fr::ONE))),
    ]
}

/// A circuit as the reference prover takes it, under the insecure setup of seed 1.
pub fn instance((circuit, witness): &(Circuit, Witness)) -> Instance {
    Instance::new(Scheme::Pst, circuit, std::slice::from_ref(witness))
}

/// Each known answer's name, scheme and circuit. Under powers of tau: the least, the richest, and a typical one.
pub fn under_each_scheme() -> Vec<(String, Scheme, Batch)> {
    let pst = all().into_iter().map(|(name, circuit)| (name.into(), Scheme::Pst, circuit));
    let powers =
        all().into_iter().filter(|(name, _)| ["one-gate", "lookups", "transition"].contains(name));
    pst.chain(powers.map(|(name, batch)| (format!("powers-{name}"), Scheme::Powers, batch)))
        .collect()
}

/// A known answer under a key with several slots.
pub struct Stacked {
    /// That of its vector.
    pub name: &'static str,
    /// What is proved.
    pub batch: Batch,
    /// The key has `2^log_slots` slots.
    pub log_slots: u8,
    /// The width, and the logarithm of the lanes.
    pub lanes: [u8; 2],
}

impl Stacked {
    /// With the reference prover.
    pub fn prove(&self) -> Case {
        Instance::stacked(&self.batch.0, &self.batch.1, self.log_slots, self.lanes).prove(self.name)
    }
}

/// The first has spare places, a dead group and unused slots.
pub fn stacked() -> [Stacked; 7] {
    let transitions = |count: u64| {
        (
            transition(Fr::ONE).0,
            (1..=count).map(|old_state| transition(old_state.into()).1).collect(),
        )
    };
    let customs = (0..5).map(|seed| custom::witness(CUSTOM_STEPS, seed)).collect();
    [
        ("stacked-lanes", transitions(5), 4, [1, 1]),
        ("stacked-alone", transitions(1), 4, [1, 0]),
        ("stacked-groups", transitions(3), 4, [1, 0]),
        ("stacked-sixteen", transitions(16), 4, [1, 4]),
        ("stacked-wide", transitions(19), 4, [2, 2]),
        ("stacked-lookups", (custom::circuit(CUSTOM_STEPS), customs), 2, [2, 0]),
        ("stacked-one-gate", (one_gate().0, vec![one_gate().1; 2]), 3, [1, 1]),
    ]
    .map(|(name, batch, log_slots, lanes)| Stacked { name, batch, log_slots, lanes })
}

/// The cases that tampering starts from.
pub fn valid() -> Vec<Case> {
    let [lanes, .., one_gate] = stacked();
    let cases = under_each_scheme().into_iter().map(|(name, scheme, (circuit, witnesses))| {
        Instance::new(scheme, &circuit, &witnesses).prove(&name)
    });
    cases.chain([lanes.prove(), one_gate.prove()]).collect()
}

/// Proofs of the sizes at which gas is measured, which depends on the rows and not on what is in them.
pub fn padded() -> [Case; 2] {
    let eight: Vec<_> = (1..=8).map(|old_state| transition(old_state.into()).1).collect();
    let prove = |name, witnesses, log_rows| {
        Instance::new(Scheme::Pst, &transition(Fr::ONE).0, witnesses).padded(log_rows).prove(name)
    };
    [prove("padded-2-25", &eight[..1], 25), prove("eight-padded-2-22", &eight, 22)]
}
