//! Which commitment scheme a proof uses. It decides what a basis is, and what a query means.

use serde::{Deserialize, Serialize};
use shardproof_verifier::DecodeError;

/// The discriminant is the scheme's byte in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    /// The multilinear commitments of Papamanthou, Shi and Tamassia.
    Pst = 0,
}

impl Scheme {
    pub fn from_byte(byte: u8) -> Result<Self, DecodeError> {
        match byte {
            0 => Ok(Self::Pst),
            _ => Err(DecodeError::Header("commitment scheme")),
        }
    }
}
