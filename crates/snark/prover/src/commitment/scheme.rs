//! Which commitment scheme a proof uses. It decides what a basis is, and what a query means.

use std::fmt;
use std::str::FromStr;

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
    /// A variant of Mercury, over the powers of tau of a public ceremony.
    Powers = 1,
}

impl Scheme {
    /// Both, for trying each.
    pub const ALL: [Self; 2] = [Self::Pst, Self::Powers];

    /// The scheme whose openings this key checks.
    pub fn of(key: &OpeningKey) -> Self {
        match key {
            OpeningKey::Pst(_) => Self::Pst,
            OpeningKey::Powers(_) => Self::Powers,
        }
    }

    /// The barriers of an opening.
    pub(crate) fn steps(self) -> &'static [Step] {
        match self {
            Self::Pst => &[Step::Open],
            Self::Powers => &[Step::Fold, Step::Open],
        }
    }

    /// The inverse of `as u8`.
    pub fn from_byte(byte: u8) -> Result<Self, DecodeError> {
        let scheme = Self::ALL.into_iter().find(|scheme| *scheme as u8 == byte);
        scheme.ok_or(DecodeError::Header("commitment scheme"))
    }
}

impl fmt::Display for Scheme {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pst => "pst",
            Self::Powers => "powers",
        })
    }
}

impl FromStr for Scheme {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let scheme = Self::ALL.into_iter().find(|scheme| scheme.to_string() == name);
        scheme.ok_or("the commitment schemes are pst and powers")
    }
}
