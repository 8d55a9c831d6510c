//! AND, OR and XOR of two words in one row. The table holds `(operation, a, b, result)` for every
//! two limbs, for just the operations that are used.

use std::collections::HashSet;

use ark_bn254::Fr;

use super::{LIMBS, joined, limbs};
use crate::{Builder, CustomGate, Requirement, Table, Variable, Width};

/// Which operation is applied to each pair of bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each is what its name says")]
pub enum Operation {
    And,
    Or,
    Xor,
}

impl Operation {
    /// Its result on two words.
    pub fn of(self, a: u64, b: u64) -> u64 {
        match self {
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
        }
    }
}

/// The gate and its table, in one builder.
pub struct Bitwise {
    gate: CustomGate,
    table: Table,
    limb_bits: u32,
    operations: HashSet<Operation>,
}

impl Bitwise {
    /// The table takes `2^(word_bits / 2)` rows for each operation that is used.
    ///
    /// # Panics
    /// Unless `word_bits` is a multiple of 4, from 4 to 40.
    pub fn new(builder: &mut Builder, word_bits: u32) -> Self {
        let (table, limb_bits) = (builder.table(4), word_bits / LIMBS as u32);
        assert!(
            (1..=10).contains(&limb_bits) && word_bits.is_multiple_of(LIMBS as u32),
            "a word has a multiple of 4 bits, from 4 to 40"
        );
        // The cells are the three words, and then the limbs of each.
        let width = Width { fixed: 1, cells: 3 + 3 * LIMBS };
        let gate = builder.custom_gate(width, move |fixed, cells| {
            let (words, limbs) = cells.split_at(3);
            let sums = words.iter().zip(limbs.chunks(LIMBS)).map(|(word, limbs)| {
                Requirement::zero("bitwise: sum", word.clone() - joined(limbs, limb_bits))
            });
            let lookups = (0..LIMBS).map(|limb| {
                let entry = fixed.iter().chain(limbs[limb..].iter().step_by(LIMBS));
                Requirement::in_table("bitwise: limb", table, entry.cloned().collect::<Vec<_>>())
            });
            sums.chain(lookups).collect()
        });
        Self { gate, table, limb_bits, operations: HashSet::new() }
    }

    /// A new variable that is the result. It also requires `a` and `b` to be words.
    pub fn apply(
        &mut self,
        builder: &mut Builder,
        operation: Operation,
        a: Variable,
        b: Variable,
    ) -> Variable {
        let (code, base) = (operation as u64, 1 << self.limb_bits);
        if self.operations.insert(operation) {
            for (a, b) in (0..base * base).map(|both| (both / base, both % base)) {
                builder.add_entry(self.table, &[code, a, b, operation.of(a, b)].map(Fr::from));
            }
        }
        let [of_a, of_b] = [a, b].map(|word| limbs(builder.value(word), self.limb_bits));
        let of_result: [u64; LIMBS] = std::array::from_fn(|i| operation.of(of_a[i], of_b[i]));
        let result = of_result.iter().rev().fold(0, |word, limb| word * base + limb);
        let mut cells = vec![a, b, builder.input(result.into())];
        cells.extend([of_a, of_b, of_result].concat().into_iter().map(|l| builder.input(l.into())));
        builder.enable(self.gate, &[code.into()], &cells);
        cells[2]
    }
}
