//! Spans: runs of a tenant's consecutive batches, each proved as one.

use serde::{Deserialize, Serialize};
pub use shardproof_accountable::{owner_of, spans_of};
use shardproof_digest::Digest;
use utoipa::ToSchema;

use super::JobStatus;

/// The most batches of one span.
pub const MAX_SPAN_BATCHES: u16 = 256;

/// What the service does with a tenant's batches. It is stored by position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SpanMode {
    /// It proves each, and keeps no witness.
    #[default]
    Off,
    /// It proves each at once, and keeps its witness until its span is proved.
    Both,
    /// Each waits for its span, and gets no proof of its own.
    Only,
}

/// What a tenant wants of spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SpanSettings {
    /// It holds until it is changed.
    pub mode: SpanMode,
    /// The batch to start at, if the mode was `off`. By default, spans go on where they stopped, and
    /// the first time they start at the first batch that is not published.
    pub from: Option<u64>,
}

/// The batches of one span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SpanRange {
    /// The number of the first.
    pub first: u64,
    /// That of the last.
    pub last: u64,
}

/// A batch whose witnesses the service holds for a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadyBatch {
    /// Its number.
    pub batch: u64,
    /// The id of its circuit.
    #[schema(value_type = String)]
    pub circuit: Digest,
    /// How many it has.
    pub witnesses: u16,
    /// Since it was acknowledged.
    pub waited_ms: u64,
}

/// The span that was asked for last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatestSpan {
    /// Its number among the tenant's spans.
    pub span: u64,
    /// What it covers.
    pub batches: SpanRange,
    /// Absent until it is acknowledged, and once it is archived.
    pub job: Option<JobStatus>,
}

/// What the next span can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum NextSpan {
    /// Spans are off.
    Off,
    /// A span is being copied or proved.
    UnderWay,
    /// Its first batch is not ready.
    Waiting {
        /// That batch's number.
        first: u64,
    },
    /// It can be asked for now.
    Ready {
        /// The most that it should have. It may end earlier.
        batches: SpanRange,
        /// Whether the batch after those may yet join.
        can_grow: bool,
    },
}

/// How far a tenant's spans have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spanning {
    /// As the tenant set it.
    pub mode: SpanMode,
    /// The one that these numbers are of.
    #[serde(default)]
    pub generation: u64,
    /// The number of the first span that is not published.
    pub next_span: u64,
    /// The first batch after those of the published spans.
    pub next_batch: u64,
    /// Absent before the first, and after one that was skipped.
    pub latest: Option<LatestSpan>,
    /// From `next_batch` on, in order, and at most 256.
    pub ready: Vec<ReadyBatch>,
    /// There is no room to hold another such batch, so a span should not wait for more.
    pub is_full: bool,
    /// What to ask for as span `next_span`.
    pub next: NextSpan,
}
