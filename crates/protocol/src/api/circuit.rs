//! A tenant's view of its circuits.

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CircuitInfo {
    /// The BLAKE3 hash of the file that was registered.
    #[schema(value_type = String)]
    pub id: Digest,
    /// Before padding.
    pub gates: u64,
    pub log_rows: u8,
    pub log_chunk: u8,
    /// Chunks that hold gates. A witness has one slice for each.
    pub chunks: u32,
    pub public_inputs: u32,
    /// The setup came from a seed, so whoever knows the seed can forge proofs.
    pub insecure: bool,
}

/// How far a circuit is from taking batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "state")]
pub enum Registration {
    /// Received, and waiting for its turn or being read.
    Queued {
        #[schema(value_type = String)]
        id: Digest,
    },
    /// Its keys are being generated.
    Generating {
        #[schema(value_type = String)]
        id: Digest,
        chunks_done: u32,
        chunks: u32,
    },
    Ready(CircuitInfo),
}
