//! How much of a tenant's past is deleted. See `journal/deletion.md`.

use serde::{Deserialize, Serialize};
use shardproof_protocol::api::Deleted;

use crate::time::Time;

/// What is deleted of a tenant's batches, or of its spans. Neither number ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim {
    /// No job below this number is shown, in any generation. It is `u64::MAX` once the tenant is removed.
    pub before: u64,
    /// The bucket has no job below this one.
    pub swept: u64,
}

/// A tenant has one once it has deleted anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionRecord {
    /// Among its batches.
    pub batches: Trim,
    /// Among its spans.
    pub spans: Trim,
}

impl DeletionRecord {
    /// With these deleted too.
    pub fn with(mut self, Deleted { before_batch, before_span }: Deleted) -> Self {
        self.batches.before = self.batches.before.max(before_batch);
        self.spans.before = self.spans.before.max(before_span);
        self
    }
}

/// How far a tenant with a retention had come at some moment. It holds no time of any clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    /// At least so long ago. Leaders add the time that they have seen pass.
    pub age: Time,
    /// The one whose numbers these are.
    pub generation: u64,
    /// The batches before this one were published.
    pub batch: u64,
    /// And the spans before this one.
    pub span: u64,
}
