//! Which commitment scheme a proof uses. It decides what a basis is, and what a query means.

use serde::{Deserialize, Serialize};
use shardproof_verifier::DecodeError;
use shardproof_verifier::opening::OpeningKey;

use crate::Step;

/// The discriminant is the scheme's byte in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    /// The multilinear commitments of Papamanthou, Shi and Tamassia.
    Pst = 0,
}

impl Scheme {
    pub const ALL: [Self; 1] = [Self::Pst];

    pub fn of(key: &OpeningKey) -> Self {
        match key {
            OpeningKey::Pst(_) => Self::Pst,
        }
    }

    /// The barriers of an opening.
    pub(crate) fn steps(self) -> &'static [Step] {
        match self {
            Self::Pst => &[Step::Open],
        }
    }

    pub fn from_byte(byte: u8) -> Result<Self, DecodeError> {
        let scheme = Self::ALL.into_iter().find(|scheme| *scheme as u8 == byte);
        scheme.ok_or(DecodeError::Header("commitment scheme"))
    }
}
