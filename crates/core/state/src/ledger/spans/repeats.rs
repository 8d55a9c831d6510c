//! A batch that repeats an earlier one's statement is a span by itself.
//!
//! A rollup takes each statement once. It can pass over such a span, but not over a part of one.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::api::SpanMode;

use super::{Ledger, Tenant};
use crate::records::{JobRecord, Stage, Statement};

impl Tenant {
    /// The statement of a failed or skipped batch is still new.
    pub(super) fn is_repeat(&self, batch: u64, statement: Statement) -> bool {
        let has_it = |job: &JobRecord| {
            job.states(statement) && !matches!(job.stage, Stage::Failed(_) | Stage::Skipped)
        };
        self.spanning.repeats.contains(&batch) || self.jobs.range(..batch).any(|it| has_it(it.1))
    }

    /// The batches that could still share a span.
    fn spannable(&self) -> impl Iterator<Item = (u64, Statement)> {
        let open = self.unpublished().filter(|(_, job)| !job.is_final());
        let open = open.filter_map(|(batch, job)| Some((batch, job.statement?)));
        self.kept.iter().map(|(&batch, it)| (batch, it.statement)).chain(open)
    }
}

impl Ledger {
    /// Whether the tenant's batches can join a span.
    pub fn spans_are_on(&self, name: &str) -> bool {
        self.tenants.get(name).is_some_and(|it| it.spanning.mode != SpanMode::Off)
    }

    /// Takes statements that were proved, each with the first archived batch of generation 0 that has it.
    pub fn note_proved(&mut self, name: &str, statements: &BTreeMap<Digest, u64>) {
        let tenant = self.tenant(name);
        let end = tenant.lineage.end_of_the_first();
        let repeats = tenant.spannable().filter(|&(batch, it)| {
            statements.get(&it.digest).is_some_and(|&first| first < end.min(batch))
        });
        let repeats = repeats.map(|it| it.0).chain(tenant.spanning.repeats.clone()).collect();
        self.set_repeats(name, repeats);
    }

    /// The batch is about to get a job, whose statement was proved before or was not.
    pub(in crate::ledger) fn note_repeat(&mut self, name: &str, batch: u64, was_proved: bool) {
        let mut repeats = self.tenant(name).spanning.repeats.clone();
        repeats.remove(&batch);
        repeats.extend(was_proved.then_some(batch));
        self.set_repeats(name, repeats);
    }

    /// The jobs before `end` are about to leave for the archive.
    pub(in crate::ledger) fn note_repeats_of(&mut self, name: &str, end: u64) {
        let tenant = self.tenant(name);
        let leaving = tenant.jobs.range(..end).filter(|it| !matches!(it.1.stage, Stage::Skipped));
        let leaving = BTreeSet::from_iter(leaving.filter_map(|it| Some(it.1.statement?.digest)));
        let repeats = tenant.spannable().filter(|(batch, statement)| {
            leaving.contains(&statement.digest) && tenant.is_repeat(*batch, *statement)
                || tenant.spanning.repeats.contains(batch)
        });
        let repeats = repeats.map(|(batch, _)| batch).collect();
        self.set_repeats(name, repeats);
    }

    fn set_repeats(&mut self, name: &str, repeats: BTreeSet<u64>) {
        let spanning = &mut self.tenant(name).spanning;
        if spanning.has_begun() && spanning.repeats != repeats {
            (spanning.reach, spanning.repeats) = (Some(spanning.reach()), repeats);
            self.record_spanning(name);
        }
    }
}
