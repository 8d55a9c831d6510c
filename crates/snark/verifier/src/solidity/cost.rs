//! What a key's contract costs on Ethereum, without a compiler or an EVM.
//!
//! The figures were fitted to solc 0.8.39 with its optimizer, at Osaka's prices. The conformance
//! suite's `evm/cost.rs` holds them to what the EVM charges.

#![allow(clippy::arithmetic_side_effects, reason = "a key's sizes are bounded, far below 2^64")]

use super::relation::compiled_bytes;
use crate::encoding::SCALAR_BYTES;
use crate::opening::OpeningKey;
use crate::{Layout, Proof, VerifyingKey};

/// The most code that a contract may have (EIP-170). Its creation code may have twice that.
pub const MAX_CONTRACT_BYTES: usize = 24_576;
/// The most gas that a transaction may use (EIP-7825).
pub const MAX_TRANSACTION_GAS: usize = 1 << 24;

/// A part has one byte more.
pub(super) const KEY_PART_BYTES: usize = MAX_CONTRACT_BYTES - 1;
/// Generated code is used up to this estimate, which leaves room for its error and for other compilers.
const MAX_GENERATED_BYTES: usize = 21_000;
/// The same for creation code that carries the key.
const MAX_CARRYING_BYTES: usize = 47_000;
/// A call's selector, and the offsets and lengths of its two arguments.
const ABI_BYTES: usize = 4 + 4 * SCALAR_BYTES;

/// How a contract holds its key and relation. Each form takes more gas or more steps than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContractForm {
    /// One contract, with code generated for the relation.
    Code,
    /// `Verifier` interprets the key, which its constructor puts into contracts of their own.
    Data,
    /// The same, but the key is too long for one transaction. `KeyPart0` and the rest are deployed
    /// first, and the constructor takes their addresses.
    Split {
        /// How many there are.
        parts: usize,
    },
}

impl ContractForm {
    /// The first form that can be deployed.
    pub fn of(key: &VerifyingKey) -> Self {
        let key_bytes = key.to_bytes().len();
        if Self::Code.bytes(key) <= MAX_GENERATED_BYTES {
            Self::Code
        } else if Self::Data.bytes(key) + key_bytes <= MAX_CARRYING_BYTES {
            Self::Data
        } else {
            Self::Split { parts: key_bytes.div_ceil(KEY_PART_BYTES) }
        }
    }

    /// An estimate of the deployed code of `Verifier`. The key's parts are not counted.
    pub fn bytes(self, key: &VerifyingKey) -> usize {
        let verifier = match key.opening {
            OpeningKey::Pst(_) => 7_600,
            OpeningKey::Powers(_) => 9_080,
        };
        let key_bytes = key.to_bytes().len();
        verifier
            + match self {
                Self::Code => key_bytes + compiled_bytes(&key.relation) * 7 / 8,
                _ => 870 + 42 * key_bytes.div_ceil(KEY_PART_BYTES),
            }
    }

    /// An estimate for a whole transaction that calls `verify`. It takes public inputs to be of
    /// full size: a small one costs about 370 less.
    pub fn gas(self, key: &VerifyingKey, layout: Layout) -> usize {
        let (relation, rounds) = (&key.relation, usize::from(key.log_rows));
        let opening = match key.opening {
            OpeningKey::Pst(_) => 112_500 + 43_450 * rounds,
            OpeningKey::Powers(_) => 258_000 + 2_100 * rounds,
        };
        let (in_key, lookups) = (layout.key().len(), relation.lookups().len());
        let columns = 7_750 * in_key + 6_540 * (layout.width() - in_key);

        let entries = relation.table().map_or(0, |table| (lookups + 1) * (1 + table.tuple.len()));
        let (loading, polynomials) = match self {
            Self::Code => (0, compiled_bytes(relation) * 7 / 2),
            _ => (key.to_bytes().len() * 3 / 2, 250 * relation.polynomials().nodes().len()),
        };
        let witness = polynomials
            + 490 * (relation.gates().len() + entries + lookups)
            + 870 * relation.columns().wired
            + 590 * key.public_inputs;

        let inputs = layout.witnesses() * key.public_inputs;
        let calldata = ABI_BYTES + Proof::encoded_len(key, layout) + SCALAR_BYTES * inputs;
        let gas = opening + columns + loading + layout.witnesses() * witness + 16 * calldata;
        // EIP-7623 has a floor for transactions that are mostly data.
        gas.max(21_000 + 40 * calldata)
    }
}
