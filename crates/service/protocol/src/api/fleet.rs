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
    /// The leader's clock, by which deadlines pass.
    pub now: u64,
    pub jobs_queued: u64,
    pub jobs_proving: u64,
    /// Proved, but behind a batch that is not.
    pub jobs_held: u64,
    /// Failed, and so holding later batches.
    pub jobs_blocking: u64,
    /// Since the oldest unfinished job was acknowledged.
    pub oldest_job_ms: u64,
    /// The earliest of any unfinished job.
    pub next_deadline: Option<u64>,
    pub proofs: u64,
    /// From acknowledgement to proof.
    pub latency: Latency,
    pub failures: u64,
    pub failed_attempts: u64,
    pub requests: u64,
    pub hedges: u64,
    pub verdicts: u64,
    /// Records of the metadata store that this leader could not read. Its log names them.
    pub unreadable_records: u64,
    /// Records that this leader found damaged and mended, in the metadata store or the archive.
    #[serde(default)]
    pub mended_records: u64,
    /// Time spent in the coordinator's core, which runs on one thread.
    pub core_busy_us: u64,
}

/// A histogram of durations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    /// How many took at most 0.25, 0.5, 1, 2, 4, 6, 8, 10, 15, 20, 30, 45, 60, 120, 300, 900 and 3600 s.
    pub within: [u64; 17],
    pub count: u64,
    pub total_ms: u64,
}

impl Latency {
    pub const BOUNDS_S: [f64; 17] =
        [0.25, 0.5, 1., 2., 4., 6., 8., 10., 15., 20., 30., 45., 60., 120., 300., 900., 3600.];

    pub fn add(&mut self, ms: u64) {
        for (within, bound) in self.within.iter_mut().zip(Self::BOUNDS_S) {
            *within += u64::from(ms as f64 <= bound * 1e3);
        }
        self.count += 1;
        self.total_ms += ms;
    }
}

/// Takes back each ticket of a worker that expires no later than this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    #[schema(value_type = String)]
    pub worker: Address,
    /// Seconds since the Unix epoch, as in the ticket.
    pub expires: u64,
}
