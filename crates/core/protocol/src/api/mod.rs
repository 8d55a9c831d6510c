//! The values of the HTTP API. Times are milliseconds since the Unix epoch.

mod capacity;
mod circuit;
mod deletion;
mod error;
mod fleet;
mod generation;
mod job;
mod receipt;
mod span;
mod tokens;
mod upload;
mod usage;

pub use capacity::{Capacity, Confidence, Drain, Drained, ReadyWorker, TenantDemand};
pub use circuit::{CalculatorInfo, CircuitInfo, KeyMaking, Registration, SetupInfo};
pub use deletion::{Deleted, Deletion};
pub use error::{ApiError, ErrorCode};
pub use fleet::{
    CellCount, CellStatus, Latency, Overview, Revocation, VerdictSummary, WorkerState, WorkerStatus,
};
pub use generation::{GENERATION, Generation, MAX_FIRST_BATCH, NewGeneration, Withdrawn};
pub use job::{
    Failure, FailureCode, JobList, JobState, JobStatus, ProofPage, PublishedProof, Seen, Span,
    SpanOutcome, Timeline, Waiting,
};
pub use receipt::{
    Credit, NumberedReceipt, Receipt, ReceiptCursor, ReceiptLine, WorkerReceipt, is_first_cell,
};
pub use span::{
    LatestSpan, MAX_SPAN_BATCHES, NextSpan, ReadyBatch, SpanMode, SpanRange, SpanSettings,
    Spanning, owner_of, spans_of,
};
pub use tokens::{Keeping, Reservation, Tokens};
pub use upload::{
    Flaw, Grant, NewUpload, OpenUpload, Pack, SliceHeader, SliceName, SlicedSubmission,
    SlicedWitness, Submission, Turn, UploadStatus, Volume,
};
pub use usage::{Usage, UsageQuery};

/// The most cells of one service.
pub const MAX_CELLS: u32 = 64;

/// With this header, a coordinator that does not lead passes the call on to the one that does.
pub const FORWARD: &str = "shardproof-forward";
/// With this header, a `cancel`, `retry` or `skip` acts only on the job as it was [`Seen`].
pub const SEEN: &str = "shardproof-seen";
/// With this header `/readyz` names the leader's term, which shows two addresses to be one leader's.
pub const TERM: &str = "shardproof-term";
