//! What a key's contract costs on Ethereum, without a compiler or an EVM.
//!
//! The figures were fitted to solc 0.8.39 with its optimizer, at Osaka's prices. The conformance
//! suite's `evm/cost.rs` holds them to what the EVM charges.

#![allow(clippy::arithmetic_side_effects, reason = "a key's sizes are bounded, far below 2^64")]

use super::parts::Parts;
use super::relation::compiled_bytes;
use super::shape::MOST_UNROLLED;
use super::statements::Statements;
use crate::encoding::SCALAR_BYTES;
use crate::opening::OpeningKey;
use crate::{Proof, Relation, Stacking, VerifyingKey};

/// The most code that a contract may have (EIP-170). Its creation code may have twice that.
pub const MAX_CONTRACT_BYTES: usize = 24_576;
/// The most gas that a transaction may use (EIP-7825).
pub const MAX_TRANSACTION_GAS: usize = 1 << 24;

/// One contract is used up to this estimate, which leaves room for its error and for other compilers.
const MAX_WHOLE_BYTES: usize = 21_000;
/// A call's selector, and the offsets and lengths of its two arguments.
const ABI_BYTES: usize = 4 + 4 * SCALAR_BYTES;

/// How a verifier holds its key and the code of its relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContractForm {
    /// In the one contract `Verifier`.
    Whole,
    /// In the contracts `Part0`, `Part1` and so on. They are deployed first, and the constructor of
    /// `Verifier` takes their addresses.
    Split,
}

impl ContractForm {
    /// Whole, if that can be deployed.
    pub fn of(key: &VerifyingKey) -> Self {
        if Self::Whole.bytes(key) <= MAX_WHOLE_BYTES { Self::Whole } else { Self::Split }
    }

    /// How many contracts must be deployed before `Verifier`.
    pub fn parts(self, key: &VerifyingKey) -> usize {
        if self == Self::Whole { 0 } else { Parts::of(key).count() }
    }

    /// An estimate of the deployed code of `Verifier`, without its parts.
    pub fn bytes(self, key: &VerifyingKey) -> usize {
        let verifier = match key.opening {
            OpeningKey::Pst(_) => 4_990,
            OpeningKey::Powers(_) => 6_460,
        };
        let unrolled = if key.fixed.len() <= MOST_UNROLLED { 100 * key.fixed.len() } else { 0 };
        let lookups = if key.relation.lookups().is_empty() { 0 } else { 350 };
        verifier
            + unrolled
            + lookups
            + if key.log_slots == 0 { 0 } else { 2_300 }
            + match self {
                Self::Whole => key.to_bytes().len() + compiled_bytes(&key.relation) * 7 / 8,
                Self::Split => 390 + 118 * self.parts(key),
            }
    }

    /// An estimate for a whole transaction that calls `verify`. It takes public inputs to be of
    /// full size: a small one costs about 370 less. It is zero unless the key allows the stacking.
    pub fn gas(self, key: &VerifyingKey, stacking: Stacking) -> usize {
        let Some(layout) = stacking.layout(&key.relation, key.log_slots) else { return 0 };
        let (relation, rounds) = (&key.relation, usize::from(key.log_rows + stacking.log_slots()));
        let opening = match key.opening {
            OpeningKey::Pst(_) => 104_000 + 42_120 * rounds,
            OpeningKey::Powers(_) => 238_500 + 1_070 * rounds,
        };
        let (in_key, lookups) = (layout.key().len(), relation.lookups().len());
        let columns = 6_550 * in_key + 6_770 * (layout.width() - in_key);

        let entries = relation.table().map_or(0, |table| (lookups + 1) * (1 + table.tuple.len()));
        let (loading, polynomials) = match self {
            Self::Whole => (0, Statements::of(relation).gas(9)),
            Self::Split => Parts::of(key).gas(relation),
        };
        let witness = polynomials
            + 185 * relation.gates().len()
            + 110 * entries
            + 600 * lookups
            + 480 * relation.columns().wired;

        let inputs = usize::from(stacking.witnesses) * key.public_inputs;
        let reads = match key.log_slots {
            0 => 160 * inputs,
            _ => {
                6_000
                    + 150 * stacking.group_size()
                    + 110 * inputs
                    + stacking.groups() * (250 + 380 * key.public_inputs)
            }
        };
        let calldata =
            ABI_BYTES + Proof::encoded_len(key, stacking).unwrap_or(0) + SCALAR_BYTES * inputs;
        let gas =
            opening + columns + loading + layout.witnesses() * witness + reads + 16 * calldata;
        // EIP-7623 has a floor for transactions that are mostly data.
        gas.max(21_000 + 40 * calldata)
    }
}

impl Parts {
    /// What they add to a transaction, and to each witness.
    fn gas(&self, relation: &Relation) -> (usize, usize) {
        let memory = |words: usize| 3 * words + words * words / 512;
        let key_words = self.key.iter().map(Vec::len).sum::<usize>() / SCALAR_BYTES;
        let columns = relation.columns();
        let frame = self.values + columns.fixed + columns.cells() + self.shared;
        let calls = self.relation.len() * (300 + 3 * frame + memory(frame));
        (
            2_770 * self.count() + 3 * key_words + memory(key_words.max(frame)),
            calls + 3 * frame + Statements::of(relation).gas(6),
        )
    }
}
