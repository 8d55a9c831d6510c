//! Whether lookups pay for a program. That decides a verifying key, so these numbers stay as they are.

use std::collections::HashMap;

use acvm::FieldElement;
use acvm::acir::circuit::{Opcode, opcodes::BlackBoxFuncCall as Call};

use crate::lowering::Function;

/// A row that can look up, against a quintic one, in CPU times gas. See `journal/noir.md`.
const PRICE: f64 = 3.0;
/// The tables take at most about so many rows.
const TABLE_ROWS: f64 = 30_000.0;

pub fn lookups_pay(functions: &[Function]) -> bool {
    let [without, with] = rows(functions, 0, &mut HashMap::new());
    PRICE * (with + TABLE_ROWS) < without
}

/// About how many the smaller form has.
pub fn least_rows(functions: &[Function]) -> f64 {
    let [without, with] = rows(functions, 0, &mut HashMap::new());
    without.min(with)
}

/// About how many a call takes, without lookups and with them.
fn rows(functions: &[Function], number: usize, known: &mut HashMap<usize, [f64; 2]>) -> [f64; 2] {
    if let Some(&rows) = known.get(&number) {
        return rows;
    }
    let each = functions[number].opcodes.iter().map(|opcode| match opcode {
        Opcode::AssertZero(it) => {
            [(1 + it.mul_terms.len() + it.linear_combinations.len() / 3) as f64; 2]
        }
        Opcode::BlackBoxFuncCall(call) => black_box(call).map(|rows| rows as f64),
        Opcode::MemoryOp { .. } => [100.0; 2],
        Opcode::MemoryInit { init, .. } => [30.0 * init.len() as f64; 2],
        Opcode::BrilligCall { .. } => [0.0; 2],
        Opcode::Call { id, .. } => rows(functions, id.as_usize(), known).map(|rows| rows + 1.0),
    });
    let total = each.fold([0.0; 2], |all, one| [all[0] + one[0], all[1] + one[1]]);
    *known.entry(number).or_insert(total)
}

fn black_box(call: &Call<FieldElement>) -> [usize; 2] {
    let bits = call.bit_size().unwrap_or(0).min(254) as usize;
    match call {
        Call::RANGE { .. } => [bits.div_ceil(3), bits.div_ceil(66)],
        Call::AND { .. } | Call::XOR { .. } if bits <= super::MAX_SPREAD => [bits, 4],
        Call::AND { .. } | Call::XOR { .. } => [bits, 2 * bits],
        Call::Sha256Compression { .. } => [14_000, 1_300],
        Call::Keccakf1600 { .. } => [102_000, 3_500],
        Call::Blake2s { inputs, .. } | Call::Blake3 { inputs, .. } => {
            [15_000 * (1 + inputs.len() / 64); 2]
        }
        Call::MultiScalarMul { points, .. } => [900 * points.len(); 2],
        Call::Poseidon2Permutation { .. } => [90; 2],
        _ => [30; 2],
    }
}
