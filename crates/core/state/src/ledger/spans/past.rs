//! What spans need to know of records that only the archive has. The leader reads those for them.

use shardproof_protocol::api::spans_of;

use super::{Ledger, Phase, Tenant};
use crate::records::{Reach, SpanPlan, Stage};

/// The next thing that the leader must look up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unread {
    /// Which batches this final span has. A restore can find spans in the archive that are later
    /// than the records. The answer goes to [`Ledger::span_ended`].
    Span {
        /// Its number.
        span: u64,
        /// The batches that it has, if its statement is still this plan's.
        plan: Option<SpanPlan>,
        /// Where it starts, unless the tenant chose another start meanwhile.
        likely: u64,
        /// Earlier spans cover the batches before this one.
        least: u64,
    },
    /// Whether a span can cover this final batch. If not, call [`Ledger::pass_over`].
    Batch(u64),
}

impl Ledger {
    /// `None` if the records here say all that the tenant's next span depends on.
    pub fn unread(&self, name: &str) -> Option<Unread> {
        let tenant = self.tenants.get(name)?;
        let (reach, batch) = (tenant.spanning.reach(), tenant.first_uncovered());
        if reach.spans < self.next_batch(&spans_of(name)) {
            let plan = self.plan(name).filter(|it| it.span == reach.spans).cloned();
            let likely = tenant.spanning.next_batch.max(tenant.deleted.before);
            let least = reach.batches.max(tenant.lowest());
            return Some(Unread::Span { span: reach.spans, plan, likely, least });
        }
        let is_alone = batch < tenant.next_batch && self.ready(name, batch).is_none();
        (is_alone && self.phase(name) == Phase::Idle).then_some(Unread::Batch(batch))
    }

    /// The final spans whose batches are known.
    pub fn reach(&self, name: &str) -> Reach {
        let reach = self.tenants.get(name).map(|it| it.spanning.reach()).unwrap_or_default();
        Reach { spans: reach.spans.min(self.next_batch(&spans_of(name))), ..reach }
    }

    /// No span can cover this batch: it is skipped, or the operator has given it up as lost.
    pub fn pass_over(&mut self, name: &str, batch: u64) {
        if self.phase(name) == Phase::Idle && self.tenants[name].first_uncovered() == batch {
            self.tenant(name).passed_over = batch + 1;
        }
    }
}

impl Tenant {
    /// Where the next span must start.
    pub(in crate::ledger) fn first_uncovered(&self) -> u64 {
        let needs_none = |batch: &u64| {
            let stage = self.jobs.get(batch).map(|job| &job.stage);
            matches!(stage, Some(Stage::Skipped | Stage::Spanned(_)))
        };
        let passed = self.passed_over.max(self.deleted.before);
        let mut batches = self.spanning.next_batch.max(passed)..=u64::MAX;
        batches.find(|batch| !needs_none(batch)).expect("a tenant's batches end")
    }
}
