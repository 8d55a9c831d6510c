//! The Shardproof verifier: keys, proofs, the transcript and the checks of `docs/protocol.md`.
//!
//! Hostile bytes arrive here, so the code is serial and the lints below keep it from panicking.

#![forbid(unsafe_code)]
#![deny(
    clippy::arithmetic_side_effects,
    clippy::as_conversions,
    clippy::expect_used,
    clippy::indexing_slicing,
    clippy::panic,
    clippy::string_slice,
    clippy::unreachable,
    clippy::unwrap_used
)]

pub mod encoding;
mod key;
pub mod opening;
mod proof;
mod public;
mod setup_id;
mod solidity;
mod stacking;
mod sum_check;
mod transcript;
mod verify;

pub use ark_bn254::{Fr, G1Affine, G2Affine};
pub use encoding::DecodeError;
pub use key::{MAX_LOG_ROWS, VerifyingKey};
pub use proof::Proof;
pub use public::{format_public, parse_public};
pub use setup_id::SetupId;
pub use shardproof_relation::{Argument, Layout, Relation, Wiring};
pub use solidity::{
    ContractForm, MAX_CONTRACT_BYTES, MAX_TRANSACTION_GAS, solidity_verifier, solidity_verifier_as,
};
pub use stacking::{
    MAX_LOG_ENTRIES, MAX_LOG_LANES, MAX_STACKED_WITNESSES, Stacking, address_shift, column_weights,
    dot, origin,
};
pub use sum_check::{eq, interpolate, public_reads};
pub use transcript::{GateChallenges, TRANSCRIPT_TAG, Transcript};
pub use verify::{Rejection, VerifiedProof, verify};
