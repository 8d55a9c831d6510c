//! The values of the HTTP API. Times are milliseconds since the Unix epoch.

mod error;
mod fleet;
mod job;
mod receipt;

pub use error::{ApiError, ErrorCode};
pub use fleet::{Overview, VerdictSummary, WorkerState, WorkerStatus};
pub use job::{
    Failure, FailureCode, JobList, JobState, JobStatus, PublishedProof, Span, SpanOutcome,
    Timeline, Waiting,
};
pub use receipt::{Credit, Receipt, ReceiptLine, WorkerReceipt};
