//! What the ledger records of a tenant's spans. Each span is also a job, like any other.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};
use shardproof_digest::Digest;
use shardproof_protocol::{
    Id,
    api::{SpanMode, SpanRange},
};
use shardproof_writes::Write;

use super::{Lineage, Place, Statement, Stored, TenantRecords, put, receipt::none_at_the_end};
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
    pub fn key(tenant: &str, place: Place) -> String {
        place.after(format!("kept/{tenant}/{:020}", place.batch))
    }
}

impl Stored {
    /// What the archive has for a statement that only a span has proved.
    pub const NO_PROOF: Self = Self::Inline(bytes::Bytes::new());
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
    #[serde(deserialize_with = "none_at_the_end")]
    pub reach: Option<Reach>,
    /// The batches that a span could take, and that repeat the statement of an archived one.
    /// There are none unless the record has its reach.
    #[serde(deserialize_with = "none_at_the_end")]
    pub repeats: BTreeSet<u64>,
    /// The one whose batches and spans these numbers mean.
    #[serde(deserialize_with = "none_at_the_end")]
    pub generation: u64,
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
        *self != Self { generation: self.generation, ..Self::default() }
    }

    /// Forgets what each later generation has withdrawn.
    pub(crate) fn follow(&mut self, lineage: &Lineage) {
        for (number, record) in lineage.after(self.generation) {
            self.generation = number;
            if !self.has_begun() {
                continue;
            }
            let (reach, spans) = (self.reach(), record.spans.from);
            let batches = record.covered;
            self.reach = Some(if reach.spans > spans { Reach { spans, batches } } else { reach });
            self.next_batch = self.next_batch.min(record.resumed).max(record.first_batch);
            self.plan.take_if(|plan| plan.range().last >= record.batches.from);
            self.repeats.split_off(&record.batches.from);
        }
    }

    /// Its key in the metadata store.
    pub fn key(tenant: &str) -> String {
        format!("spanning/{tenant}")
    }
}

/// The batches that a restore may have lost, and that the tenant then sends again.
///
/// A rollup may have some of them, in spans that ended elsewhere than the new ones will. It can only
/// go on with the batches' own proofs, so they get those even if the tenant wants only spans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resent(pub Range<u64>);

impl Resent {
    /// Nothing tells how many were lost. These are a day's, at one in 90 s.
    const BATCHES: u64 = 1024;

    /// Its key in the metadata store.
    pub fn key(tenant: &str) -> String {
        format!("resent/{tenant}")
    }
}

impl TenantRecords {
    /// What this tenant's spans need, if a restore goes on from these records and may have lost
    /// later ones. The archive has its batches before `floor`.
    pub fn spans_after_a_loss(&self, name: &str, floor: u64) -> Vec<Write> {
        let (mut spanning, mut writes) = (self.spanning.clone(), Vec::new());
        if !spanning.has_begun() {
            return writes;
        }
        // A batch that has ended since may have been skipped, or given another statement.
        let mut open = self.jobs.range(..floor).filter(|(_, job)| !job.is_final());
        if let Some(SpanRange { first, last }) = spanning.plan.as_ref().map(SpanPlan::range)
            && open.any(|(batch, _)| (first..=last).contains(batch))
        {
            spanning.set_plan(None);
            writes.push(put(SpanningRecord::key(name), &spanning));
        }
        let planned = spanning.plan.map_or(0, |plan| plan.range().last + 1);
        let known = self.jobs.keys().map(|batch| batch + 1).fold(floor, u64::max);
        writes.push(put(Resent::key(name), &Resent(planned..known + Resent::BATCHES)));
        writes
    }
}
