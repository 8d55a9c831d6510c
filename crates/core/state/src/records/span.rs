//! What the ledger records of a tenant's spans. Each span is also a job, like any other.

use serde::{Deserialize, Serialize};
use shardproof_circuit::Digest;
use shardproof_protocol::{
    Id,
    api::{SpanMode, SpanRange},
};

use super::{Statement, Stored, receipt::none_at_the_end};
use crate::time::Time;

/// The witnesses of a batch, for its span. It is recorded once the batch has its own proof, since
/// the job's record then lets go of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptRecord {
    /// The batch's.
    pub statement: Statement,
    /// Whose folder holds the slices.
    pub upload: Id,
    /// A [`Manifest`](super::Manifest).
    pub manifest: Stored,
    /// As in its job.
    pub acknowledged_at: Time,
}

impl KeptRecord {
    /// Its key in the metadata store.
    pub fn key(tenant: &str, batch: u64) -> String {
        format!("kept/{tenant}/{batch:020}")
    }
}

/// Which batches a span is made of. It is recorded before the span's job is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanPlan {
    /// Its number.
    pub span: u64,
    /// The only one that its job may have.
    pub statement: Statement,
    /// The number of its first batch.
    pub first: u64,
    /// The digest of each batch's statement. There is at least one.
    pub batches: Vec<Digest>,
}

impl SpanPlan {
    /// Its batches' numbers.
    pub fn range(&self) -> SpanRange {
        SpanRange { first: self.first, last: self.first + self.batches.len() as u64 - 1 }
    }
}

/// The final spans that a [`SpanningRecord`] accounts for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// How many they are.
    pub spans: u64,
    /// The first batch after those of the proved ones, or zero.
    pub batches: u64,
}

/// How far a tenant's spans have come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpanningRecord {
    /// As the tenant set it.
    pub mode: SpanMode,
    /// The first batch after those of the proved spans, or the later start that the tenant chose.
    pub next_batch: u64,
    /// Of the latest span, unless that is skipped.
    pub plan: Option<SpanPlan>,
    /// Format 8 has none. Read it through [`Self::reach`].
    #[serde(deserialize_with = "none_at_the_end", skip_serializing_if = "Option::is_none")]
    pub reach: Option<Reach>,
}

impl SpanningRecord {
    /// A record of format 8 accounts for the spans before its plan's.
    pub fn reach(&self) -> Reach {
        let before =
            |it: &SpanPlan| Reach { spans: it.span, batches: it.first.min(self.next_batch) };
        self.reach.or(self.plan.as_ref().map(before)).unwrap_or_default()
    }

    /// Replaces the plan, and keeps the reach.
    pub fn set_plan(&mut self, plan: Option<SpanPlan>) {
        (self.reach, self.plan) = (Some(self.reach()), plan);
    }

    /// Whether spans have ever been on.
    pub fn has_begun(&self) -> bool {
        *self != Self::default()
    }

    /// Its key in the metadata store.
    pub fn key(tenant: &str) -> String {
        format!("spanning/{tenant}")
    }
}
