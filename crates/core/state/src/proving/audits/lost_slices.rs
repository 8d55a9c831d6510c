//! Evidence holds the chunk's slice, and only the tenant can replace a lost one. So an audit that
//! lacks a slice is repeated with the witness of each later run of its statement, a *stand-in*.
//!
//! The tenant may never send one. So the receipt waits only until the batch is final, or for a day.
//! If a trial is still open then, its suspects are not paid, and the run is *unsolved*: its journal
//! stays after the receipt, for as long as it takes.

use std::collections::{BTreeMap, BTreeSet};

use shardproof_digest::Digest;
use shardproof_protocol::Id;

use super::Audits;
use super::Clearance;
use crate::proving::context::Context;
use crate::{
    records::{Journal, RunRecord},
    time::Time,
};

/// An unproved run whose audit has lacked a slice.
pub struct SliceWait {
    /// When its receipt waits no longer.
    ends: Time,
    /// What the audit found without it.
    clearance: Clearance,
    /// The stand-ins that did not have it either.
    tried: BTreeSet<Id>,
    /// Whether the audit is being repeated.
    pub is_resumed: bool,
}

/// Unproved runs, by tenant. Hundreds may wait for their replays for an hour.
#[derive(Default)]
pub struct Failures<'a> {
    by_batch: BTreeMap<(&'a str, u64), Vec<Id>>,
    by_statement: BTreeMap<(&'a str, Digest), Vec<Id>>,
}

/// Whether `other` may have the same witness.
fn is_alike(own: &RunRecord, other: &RunRecord) -> bool {
    let is_unknown = own.statement == Digest::default();
    (own.statement == other.statement || is_unknown && own.batch == other.batch)
        && own.tenant == other.tenant
        && (own.inputs.cut, own.outline.stacking.witnesses)
            == (other.inputs.cut, other.outline.stacking.witnesses)
}

impl Audits {
    pub(super) fn await_witness(
        &mut self,
        cx: &Context,
        run: Id,
        clearance: Clearance,
        tried: Option<Id>,
    ) {
        let ends = cx.now + self.patience_left(run, cx.rules.wait_for_witness);
        let first = SliceWait { ends, clearance, tried: [].into(), is_resumed: false };
        let wait = self.slice_waits.entry(run).or_insert(first);
        wait.tried.extend(tried);
        wait.is_resumed = false;
    }

    /// Workers have handed back slices that the run's audit may have lacked.
    pub fn repeat_audit(&mut self, run: Id) {
        let waits = self.slice_waits.get(&run).is_some_and(|wait| !wait.is_resumed);
        if waits && !self.cleared.contains_key(&run) {
            self.slice_waits.remove(&run);
            self.enqueue(run);
        }
    }

    /// Each run, with how much of its time has passed.
    pub(super) fn waits_for_slices(&self, cx: &Context) -> impl Iterator<Item = (Id, Time)> {
        let waited = |it: &SliceWait| cx.rules.wait_for_witness - it.ends.saturating_sub(cx.now);
        self.slice_waits.iter().map(move |(&run, wait)| (run, waited(wait)))
    }

    /// A run whose witness this one's audit has yet to try.
    pub(super) fn stand_in(&self, cx: &Context, run: Id) -> Option<Id> {
        let (wait, own) = (self.slice_waits.get(&run)?, &cx.journals[&run].record);
        let alike = cx.journals.iter().filter(|(_, other)| is_alike(own, &other.record));
        alike.map(|(&other, _)| other).find(|other| {
            !wait.tried.contains(other)
                && !self.slice_waits.contains_key(other)
                && !self.unsolved.contains(other)
        })
    }

    /// Those whose audits wait for a stand-in.
    pub fn without_slices(&self) -> Vec<Id> {
        let idle = self
            .slice_waits
            .iter()
            .filter(|(run, wait)| !wait.is_resumed && !self.cleared.contains_key(run));
        idle.map(|(&run, _)| run).collect()
    }

    /// Repeats the audit of one of those, if it has a stand-in. Returns whether it can expect none, so
    /// that its receipt may go.
    pub fn seek_stand_in(
        &mut self,
        cx: &Context,
        run: Id,
        is_final: impl Fn(&str, u64) -> bool,
    ) -> bool {
        let has_stand_in = self.stand_in(cx, run).is_some();
        let RunRecord { tenant, batch, .. } = &cx.journals[&run].record;
        let wait = self.slice_waits.get_mut(&run).expect("it was just listed");
        if has_stand_in {
            wait.is_resumed = true;
            self.enqueue(run);
            return false;
        }
        let is_over =
            !self.unsolved.contains(&run) && (is_final(tenant, *batch) || wait.ends <= cx.now);
        self.cleared.extend(is_over.then(|| (run, wait.clearance.clone())));
        is_over
    }

    /// Whether this run is proved, and must wait for the audit of one of those. That may need its
    /// witness, and may convict its workers. One that waits for another witness may never end.
    pub fn follows(&self, cx: &Context, run: Id, failures: &Failures) -> bool {
        let own = &cx.journals[&run].record;
        let of_batch = failures.by_batch.get(&(&own.tenant[..], own.batch));
        let of_statement = failures.by_statement.get(&(&own.tenant[..], own.statement));
        own.is_proved()
            && of_batch.into_iter().chain(of_statement).flatten().any(|failed| {
                let other = &cx.journals[failed].record;
                let is_same_batch = other.batch == own.batch;
                match self.slice_waits.get(failed) {
                    _ if cx.has_long_lacked_a_key(*failed) => false,
                    Some(wait) => is_alike(other, own) && !wait.tried.contains(&run),
                    None => is_alike(other, own) || is_same_batch,
                }
            })
    }

    /// Whether the run has its receipt, and what is left of its witness can convict nobody.
    pub(super) fn is_done_with_its_witness(&self, run: Id) -> bool {
        self.unsolved.contains(&run) && self.slice_waits.contains_key(&run)
    }

    /// The runs in which a stand-in may yet convict somebody.
    pub fn trials_without_slices<'a>(
        &self,
        cx: &'a Context,
    ) -> impl Iterator<Item = (Id, &'a RunRecord)> {
        let open = self.slice_waits.iter().filter(|(_, wait)| !wait.clearance.untried.is_empty());
        open.map(|(run, _)| (*run, &cx.journals[run].record))
    }
}

impl Context {
    /// Some of the runs that have ended with no proof.
    pub fn failures(&self, is_meant: impl Fn(Id) -> bool) -> Failures<'_> {
        let mut all = Failures::default();
        for (&run, Journal { record, .. }) in &self.journals {
            if record.proved == Some(false) && is_meant(run) {
                all.by_batch.entry((&record.tenant, record.batch)).or_default().push(run);
                all.by_statement.entry((&record.tenant, record.statement)).or_default().push(run);
            }
        }
        all
    }
}
