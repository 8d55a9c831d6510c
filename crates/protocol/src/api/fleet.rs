//! The operator's view of the workers and the service.

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use utoipa::ToSchema;

use crate::Address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkerState {
    Ready,
    Draining,
    /// Slow, dead or cut off. It is welcome back.
    Unresponsive,
    /// Convicted on evidence, and banned.
    Faulty,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkerStatus {
    #[schema(value_type = String)]
    pub address: Address,
    pub state: WorkerState,
    pub connected: bool,
    pub threads: u32,
    /// Whether its work has gone into a verified proof.
    pub proven: bool,
    /// Relative to the fleet's median.
    pub speed: f64,
    pub outstanding: u32,
    /// Shards and bases in its cache.
    pub cached_keys: u32,
    pub answered: u64,
    pub late: u64,
    /// The processor time of its process, by its own account.
    pub cpu_us: u64,
    pub peak_memory_bytes: u64,
}

/// One entry of the feed of verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictSummary {
    /// Consecutive from zero.
    pub number: u64,
    #[schema(value_type = String)]
    pub worker: Address,
    pub tenant: String,
    pub batch: u64,
    pub chunk: u32,
    pub step: String,
    /// The name under which the bundle can be fetched.
    #[schema(value_type = String)]
    pub evidence: Digest,
    pub at: u64,
}

/// Counts for metrics. Those that only grow start from zero with each term of leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    pub epoch: u64,
    pub jobs_queued: u64,
    pub jobs_proving: u64,
    /// Proved, but behind a batch that is not.
    pub jobs_held: u64,
    /// Failed, and so holding later batches.
    pub jobs_blocking: u64,
    /// Since the oldest unfinished job was acknowledged.
    pub oldest_job_ms: u64,
    pub proofs: u64,
    pub failures: u64,
    pub failed_attempts: u64,
    pub requests: u64,
    pub hedges: u64,
    pub verdicts: u64,
    /// Time spent in the coordinator's core, which runs on one thread.
    pub core_busy_us: u64,
}
