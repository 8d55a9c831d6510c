//! The operator's view of the workers and the service.

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use utoipa::ToSchema;

use crate::{Address, Id};

/// How many cells a service is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellCount {
    /// At least as many as it has.
    pub count: u32,
}

/// One of the parts into which a service's tenants are divided. Each has its own leader and feeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CellStatus {
    /// Consecutive from zero.
    pub cell: u32,
    /// The address of the coordinator that is thought to lead it.
    pub leader: Option<String>,
    /// The id by which its workers' notes name it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub deployment: Option<Id>,
}

/// How the leader regards a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkerState {
    /// It can be given requests.
    Ready,
    /// It takes no more work, and will leave.
    Draining,
    /// Slow, dead or cut off. It is welcome back.
    Unresponsive,
    /// Convicted on evidence, and banned.
    Faulty,
}

/// One worker, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkerStatus {
    /// Its identity.
    #[schema(value_type = String)]
    pub address: Address,
    /// How it is regarded.
    pub state: WorkerState,
    /// Whether it has a session.
    pub connected: bool,
    /// By its own account.
    pub threads: u32,
    /// Whether its work has gone into a verified proof.
    pub proven: bool,
    /// Relative to the fleet's median.
    pub speed: f64,
    /// Requests that it owes.
    pub outstanding: u32,
    /// Shards and bases in its cache.
    pub cached_keys: u32,
    /// Requests that it has answered.
    pub answered: u64,
    /// Spells in which it was late.
    pub late: u64,
    /// The processor time of its process, by its own account.
    pub cpu_us: u64,
    /// By its own account.
    pub peak_memory_bytes: u64,
}

impl WorkerStatus {
    /// One list from those of several cells. A worker that has moved may still be listed as gone by its former cell.
    pub fn merge(mut all: Vec<Self>) -> Vec<Self> {
        all.sort_by_key(|it| (it.address, it.state != WorkerState::Faulty, !it.connected));
        all.dedup_by_key(|it| it.address);
        all
    }
}

/// One entry of the feed of verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictSummary {
    /// The cell that convicted. Each has its own feed.
    #[serde(default)]
    #[schema(required = true)]
    pub cell: u32,
    /// Consecutive from zero, within that cell.
    pub number: u64,
    /// The convict.
    #[schema(value_type = String)]
    pub worker: Address,
    /// In whose job it lied.
    pub tenant: String,
    /// The number of that job.
    pub batch: u64,
    /// The chunk of the false answer.
    pub chunk: u32,
    /// The step of the false answer.
    pub step: String,
    /// The name under which the bundle can be fetched.
    #[schema(value_type = String)]
    pub evidence: Digest,
    /// In milliseconds since the Unix epoch.
    pub at: u64,
}

/// Counts for metrics. Those that only grow start from zero with each term of leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The number of this term.
    pub epoch: u64,
    /// The leader's clock, by which deadlines pass.
    pub now: u64,
    /// Acknowledged, and not yet started.
    pub jobs_queued: u64,
    /// Started, and not ended.
    pub jobs_proving: u64,
    /// Proved, but behind a batch that is not.
    pub jobs_held: u64,
    /// Failed, and so holding later batches.
    pub jobs_blocking: u64,
    /// Since the oldest unfinished job was acknowledged.
    pub oldest_job_ms: u64,
    /// The earliest of any unfinished job.
    pub next_deadline: Option<u64>,
    /// Runs that ended in a proof.
    pub proofs: u64,
    /// From acknowledgement to proof.
    pub latency: Latency,
    /// Times that a job failed.
    pub failures: u64,
    /// Proofs that did not verify.
    pub failed_attempts: u64,
    /// Sent to workers.
    pub requests: u64,
    /// Requests that another worker had too.
    pub hedges: u64,
    /// Requests whose workers lacked keys for them.
    pub cold_requests: u64,
    /// Overdue requests that the backstop sent to another worker.
    pub backstop_copies: u64,
    /// Bytes of keys that workers lacked for their requests.
    pub awaited_key_bytes: u64,
    /// Bytes of keys that workers were told to fetch ahead.
    pub prefetched_key_bytes: u64,
    /// Bytes of keys that workers say have arrived.
    pub fetched_key_bytes: u64,
    /// Bytes of slices that workers were given.
    pub slice_bytes: u64,
    /// Of all terms together.
    pub verdicts: u64,
    /// Records of the metadata store that this leader could not read. Its log names them.
    pub unreadable_records: u64,
    /// Records that this leader found damaged and mended, in the metadata store or the archive.
    pub mended_records: u64,
    /// Time spent in the coordinator's core, which runs on one thread.
    pub core_busy_us: u64,
}

impl Overview {
    /// Adds another cell's counts. The sum of the epochs changes whenever any cell has a new term.
    pub fn add(&mut self, other: Self) {
        self.now = self.now.max(other.now);
        self.oldest_job_ms = self.oldest_job_ms.max(other.oldest_job_ms);
        self.next_deadline = self.next_deadline.into_iter().chain(other.next_deadline).min();
        let counts = [
            (&mut self.epoch, other.epoch),
            (&mut self.jobs_queued, other.jobs_queued),
            (&mut self.jobs_proving, other.jobs_proving),
            (&mut self.jobs_held, other.jobs_held),
            (&mut self.jobs_blocking, other.jobs_blocking),
            (&mut self.proofs, other.proofs),
            (&mut self.latency.count, other.latency.count),
            (&mut self.latency.total_ms, other.latency.total_ms),
            (&mut self.failures, other.failures),
            (&mut self.failed_attempts, other.failed_attempts),
            (&mut self.requests, other.requests),
            (&mut self.hedges, other.hedges),
            (&mut self.cold_requests, other.cold_requests),
            (&mut self.backstop_copies, other.backstop_copies),
            (&mut self.awaited_key_bytes, other.awaited_key_bytes),
            (&mut self.prefetched_key_bytes, other.prefetched_key_bytes),
            (&mut self.fetched_key_bytes, other.fetched_key_bytes),
            (&mut self.slice_bytes, other.slice_bytes),
            (&mut self.verdicts, other.verdicts),
            (&mut self.unreadable_records, other.unreadable_records),
            (&mut self.mended_records, other.mended_records),
            (&mut self.core_busy_us, other.core_busy_us),
        ];
        let buckets = self.latency.within.iter_mut().zip(other.latency.within);
        counts.into_iter().chain(buckets).for_each(|(sum, count)| *sum = sum.saturating_add(count));
    }
}

/// A histogram of durations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    /// How many took at most 0.25, 0.5, 1, 2, 4, 6, 8, 10, 15, 20, 30, 45, 60, 120, 300, 900 and 3600 s.
    pub within: [u64; 17],
    /// How many there were.
    pub count: u64,
    /// Their sum.
    pub total_ms: u64,
}

impl Latency {
    /// The bounds of [`Self::within`], in seconds.
    pub const BOUNDS_S: [f64; 17] =
        [0.25, 0.5, 1., 2., 4., 6., 8., 10., 15., 20., 30., 45., 60., 120., 300., 900., 3600.];

    /// Counts one more.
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
    /// Whose tickets they are.
    #[schema(value_type = String)]
    pub worker: Address,
    /// Seconds since the Unix epoch, as in the ticket.
    pub expires: u64,
}
