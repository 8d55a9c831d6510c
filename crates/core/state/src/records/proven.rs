//! A worker's standing.

use serde::{Deserialize, Serialize};

use super::receipt::none_at_the_end;

/// One worker's part of the [`Standing`](shardproof_scheduler::Standing).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProvenRecord {
    /// The number of proofs that there had been before its first.
    pub since: u64,
    /// Whether it has left, so that no new leader waits for it. Before format 10 none has.
    #[serde(deserialize_with = "none_at_the_end")]
    pub has_left: bool,
}
