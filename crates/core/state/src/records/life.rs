//! What has happened to a circuit's id. Its own record never changes, and is archived.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;

/// It is written with the circuit's first registration, and with each retirement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CircuitLife {
    /// Whether it was first registered in format 8 or earlier.
    pub is_inherited: bool,
    /// A registration that began before the latest of them is not taken over.
    pub retirements: u32,
}

impl CircuitLife {
    /// Of a circuit that has no such record.
    pub const INHERITED: Self = Self { is_inherited: true, retirements: 0 };

    /// Its key in the metadata store.
    pub fn key(tenant: &str, circuit: Digest) -> String {
        format!("life/{tenant}/{circuit}")
    }
}
