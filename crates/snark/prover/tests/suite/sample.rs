//! Small circuits with every kind of row, cell and value.

use ark_ff::{AdditiveGroup, Field, PrimeField};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shardproof_circuit::{Circuit, Gate, Witness};
use shardproof_prover::fixture::Fixture;
use shardproof_verifier::Fr;

pub const PUBLIC: u32 = 2;

/// Gates, and the value at each address.
#[derive(Clone)]
pub struct Sample {
    pub gates: Vec<Gate>,
    pub values: Vec<Fr>,
    pub witness_len: u32,
}

/// Zero, one, minus one, small numbers of either sign, and full-size ones.
pub fn scalar(rng: &mut ChaCha8Rng) -> Fr {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes);
    match rng.random_range(0..8) {
        0 => Fr::ZERO,
        1 => Fr::ONE,
        2 => -Fr::ONE,
        3 => Fr::from_le_bytes_mod_order(&bytes[..rng.random_range(1..18)]),
        4 => -Fr::from_le_bytes_mod_order(&bytes[..rng.random_range(1..18)]),
        _ => Fr::from_le_bytes_mod_order(&bytes),
    }
}

impl Sample {
    /// The inputs are in the witness, and the gates define all other variables.
    pub fn new(gates: usize, seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut values = vec![Fr::ZERO];
        values.extend((0..PUBLIC as usize + gates / 3).map(|_| scalar(rng)));
        let witness_len = values.len() as u32;
        let mut gate = |row| {
            let any =
                |_| if rng.random_ratio(1, 8) { 0 } else { rng.random_range(1..values.len()) };
            let [a, b, c] = if row == 0 { [1, 2, 0] } else { [(); 3].map(any) };
            let selectors = [(); 5].map(|()| scalar(rng));
            let mut gate = Gate { selectors, cells: [a, b, c].map(|cell| cell as u32) };
            let output = gate.output(values[a], values[b]);
            if rng.random_ratio(1, 2) {
                (gate.selectors[2], gate.cells[2]) = (-Fr::ONE, values.len() as u32);
                values.push(output);
            } else {
                gate.selectors[4] -= output + selectors[2] * values[c];
            }
            gate
        };
        Self { gates: (0..gates).map(&mut gate).collect(), values, witness_len }
    }

    /// The same, with every variable in the witness.
    pub fn spelled_out(self) -> Self {
        Self { witness_len: self.values.len() as u32, ..self }
    }

    pub fn circuit(&self) -> Circuit {
        Circuit::from_gates(PUBLIC, self.witness_len, self.gates.clone()).unwrap()
    }

    pub fn witness(&self) -> Witness {
        Witness::from_values(&self.values[1..self.witness_len as usize])
    }

    pub fn cut(&self, log_chunk: u8) -> Fixture {
        Fixture::new(&self.circuit(), &self.witness(), log_chunk)
    }
}
